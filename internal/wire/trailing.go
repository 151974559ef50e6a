package wire

// TrailingBool visits the last field of an encoding. False takes no bytes, so
// encodings that predate the field remain valid.
func TrailingBool(c *Codec, field *bool) {
	if c.decoding && len(c.buffer) > 0 || !c.decoding && *field {
		Bool(c, field)
	}
}
