package owner

// This file tells a holder of the changes that it did not make itself (N1, N2).

// outsideChanges tracks which versions of a record have such a change.
type outsideChanges struct {
	inLatest, inSent bool
}

func (c *outsideChanges) markSent() { c.inLatest, c.inSent = false, c.inLatest }

func (c *outsideChanges) markUnsent() { c.inLatest, c.inSent = c.inLatest || c.inSent, false }

// notifyHolder runs after each commit of p, once an acquire in it has its handle.
func (p *pipeline) notifyHolder() {
	if p.outsideChanges.inSent && p.entry.handle != nil {
		p.entry.handle.notifyOfChange()
	}
}

func (h *Handle) notifyOfChange() {
	if h.onChange != nil {
		h.onChange(h)
	}
}
