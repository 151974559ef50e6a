package record

import "fmt"

// ValidateExternal is Validate for a record that no operation of this cluster has produced. It also
// checks what every operation preserves, and what is too costly to check for each stored copy.
func (r Record) ValidateExternal() error {
	if err := r.Validate(); err != nil || r == "" {
		return err
	}
	decoded := r.decode()
	if decoded.queue.lastSequence > maxSequence {
		return fmt.Errorf("%w: the queue's last sequence number %d exceeds %d", ErrMalformed, decoded.queue.lastSequence, uint64(maxSequence))
	}
	if decoded.contentType != TypeHash {
		return nil
	}
	hasName := map[string]bool{}
	for rest := decoded.contents; rest != ""; {
		var name string
		if name, _, rest = cutField(rest); hasName[name] {
			return fmt.Errorf("%w: the hash has the field %.64q twice", ErrMalformed, name)
		}
		hasName[name] = true
	}
	return nil
}
