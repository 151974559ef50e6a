package admin

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/http"
)

// This file sends the binary parts of a reply after its JSON. As Base64 within it, they would take most of a transfer's CPU time.
//
//	reply    | JSON without the payloads | newline | payload... |
//	payload  | size, 4 bytes, little-endian | data |

const (
	jsonContentType     = "application/json"
	payloadsContentType = "application/vnd.roamkv.payloads"
	payloadSizeBytes    = 4
)

// payloadHolder is a pointer to a reply with binary parts.
type payloadHolder interface{ GetPayloads() *[][]byte }

// encodeReply may remove the payloads from body. A client of an earlier release gets plain JSON.
func encodeReply(request *http.Request, body any) (encoded []byte, contentType string, err error) {
	holder, hasPayloads := body.(payloadHolder)
	if !hasPayloads || request.Header.Get("Accept") != payloadsContentType {
		encoded, err = json.Marshal(body)
		return append(encoded, '\n'), jsonContentType, err
	}
	payloads := *holder.GetPayloads()
	*holder.GetPayloads() = nil
	head, err := json.Marshal(body)
	byteCount := len(head) + 1
	for _, payload := range payloads {
		byteCount += payloadSizeBytes + len(payload)
	}
	encoded = append(append(make([]byte, 0, byteCount), head...), '\n')
	for _, payload := range payloads {
		encoded = append(binary.LittleEndian.AppendUint32(encoded, uint32(len(payload))), payload...)
	}
	return encoded, payloadsContentType, err
}

// decodeReply is the inverse of encodeReply. The payloads of body share the memory of encoded.
func decodeReply(encoded []byte, contentType string, body any) error {
	holder, hasPayloads := body.(payloadHolder)
	if !hasPayloads || contentType != payloadsContentType {
		return json.Unmarshal(encoded, body)
	}
	head, rest, _ := bytes.Cut(encoded, []byte{'\n'})
	if err := json.Unmarshal(head, body); err != nil {
		return err
	}
	for payloads := holder.GetPayloads(); len(rest) > 0; {
		if len(rest) < payloadSizeBytes || uint64(binary.LittleEndian.Uint32(rest)) > uint64(len(rest)-payloadSizeBytes) {
			return errors.New("a payload is truncated")
		}
		end := payloadSizeBytes + int(binary.LittleEndian.Uint32(rest))
		*payloads, rest = append(*payloads, rest[payloadSizeBytes:end:end]), rest[end:]
	}
	return nil
}
