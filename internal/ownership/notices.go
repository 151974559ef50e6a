package ownership

// This file tells a holder of the changes that it did not make itself (N1, N2).

// outsideChanges tracks which versions of a record have such a change.
type outsideChanges struct {
	inLatest, inSent bool
}

func (c *outsideChanges) markSent() { c.inLatest, c.inSent = false, c.inLatest }

// notifyHolder runs after each commit of w, once an acquire in it has its handle.
func (w *work) notifyHolder() {
	if w.outsideChanges.inSent && w.entry.handle != nil {
		w.entry.handle.notifyOfChange()
	}
}

func (h *Handle) notifyOfChange() {
	if h.onChange != nil {
		h.onChange(h)
	}
}
