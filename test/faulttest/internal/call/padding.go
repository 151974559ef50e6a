package call

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// This file makes some records large, so that a change of their integer field is
// small beside them.

const (
	// LargeKeyPrefix starts the keys whose records may have a padding field.
	LargeKeyPrefix = "large-"
	// PaddingFieldName is the name of that field.
	PaddingFieldName = "padding"

	minPaddingBytes = 16 << 10
	idBytes         = 8
)

// IsLargeKey reports whether the record of key may have a padding field.
func IsLargeKey(key string) bool { return strings.HasPrefix(key, LargeKeyPrefix) }

// BuildPadding returns 16 to 48 KiB that start with id, and that id determines.
func BuildPadding(id int64) string {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	size := minPaddingBytes + random.IntN(2*minPaddingBytes)
	padding := binary.BigEndian.AppendUint64(make([]byte, 0, size+idBytes), uint64(id))
	for len(padding) < size {
		padding = binary.BigEndian.AppendUint64(padding, random.Uint64())
	}
	return string(padding)
}

// ParseFields returns the reply to a Get that found these fields, which are empty
// if absent. It checks every byte of padding.
func ParseFields(value, padding string) (reply Reply, err error) {
	if len(padding) >= idBytes {
		reply.PaddingID = int64(binary.BigEndian.Uint64([]byte(padding[:idBytes])))
	}
	if padding != "" && padding != BuildPadding(reply.PaddingID) {
		return reply, fmt.Errorf("the padding of %d bytes with id %d is corrupt", len(padding), reply.PaddingID)
	}
	reply.Outcome = Succeeded
	reply.Value, err = strconv.ParseInt(cmp.Or(value, "0"), 10, 64)
	return reply, err
}
