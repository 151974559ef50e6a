package node

// Reference lets the public roamkv.Node embed its internal node without
// exporting any of the internal node's methods.
type Reference struct {
	node *Node
}

// NewReference returns a Reference to node.
func NewReference(node *Node) Reference { return Reference{node: node} }

func (r Reference) getNode() *Node { return r.node }

// From returns the internal node of a *roamkv.Node.
func From(public interface{ getNode() *Node }) *Node { return public.getNode() }
