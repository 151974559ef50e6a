package call

import "github.com/roamkv/roamkv"

// BuildRequestIDOption returns the zero Option for an empty text. With an invalid
// text, the write fails with roamkv.ErrInvalidRequestID.
func BuildRequestIDOption(text string) roamkv.Option {
	if text == "" {
		return roamkv.Option{}
	}
	id, _ := roamkv.ParseRequestID(text)
	return roamkv.WithRequestID(id)
}
