package messages

// IsLogReport reports whether the message carries the sender's log (M6, step 4).
func (m *CoordinatorMessage) IsLogReport() bool { return m.PayloadKind == LogReportPayload }

// GetDeclaredName returns the name in a query or an echo of M19, or else "".
func (m *CoordinatorMessage) GetDeclaredName() string {
	if m.PayloadKind != DeclarationQueryPayload && m.PayloadKind != DeclarationPayload {
		return ""
	}
	return string(m.Payload)
}

// GetSenderStart returns the sender's own start number.
func (m *CoordinatorMessage) GetSenderStart() Start { return m.Starts.GetStart(m.From) }

// HasStarts reports whether the message was sent under starts.
func (m *CoordinatorMessage) HasStarts(starts *StartVector) bool { return m.Starts.Equals(starts) }
