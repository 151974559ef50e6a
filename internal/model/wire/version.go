package wire

import (
	"errors"
	"fmt"
)

// A format version numbers all encodings of this package together. A Code method
// visits a field that version N added only if Codec.Version is at least N.
const (
	// Version is the newest format that this release reads and writes.
	Version = 7
	// Format7 is the first format after that of v0.5.0.
	Format7 = 7
	// MinVersion is the oldest format of a cluster that it can join.
	MinVersion = 5
	// MaplessVersion is the format of the frames that a node of format 5 sends until it has a map.
	MaplessVersion = 3
	// UnprefixedVersion is the format of stored values that do not state theirs.
	UnprefixedVersion = 2
)

// versionMarker precedes the version of a versioned value. No value of
// UnprefixedVersion begins with it.
const versionMarker = 0

// ErrNewerFormat reports input that only a newer release can decode.
var ErrNewerFormat = errors.New("the cluster uses a newer format")

// ErrOlderFormat reports a running cluster whose format is below MinVersion.
var ErrOlderFormat = errors.New("the cluster uses an older format")

// UpgradeAdvice tells the operator of such a cluster how to upgrade it.
const UpgradeAdvice = "either stop all nodes and start them with this release, or roll the cluster to v0.4.0 " +
	"and wait until 'roamkv status' shows format 5"

// CheckRunningVersion returns an error that wraps ErrOlderFormat if version is below MinVersion.
func CheckRunningVersion(version uint32) error {
	if version < MinVersion {
		return fmt.Errorf("%w: it runs in format %d and this release needs at least %d; %s", ErrOlderFormat, version, MinVersion, UpgradeAdvice)
	}
	return nil
}

// CheckVersion returns an error that wraps ErrNewerFormat if version exceeds maxVersion.
func CheckVersion(version, maxVersion uint32) error {
	if version > maxVersion {
		return fmt.Errorf("%w: it has format %d and this release supports up to %d; upgrade roamkv", ErrNewerFormat, version, maxVersion)
	}
	return nil
}

// Version returns the format that the codec encodes or decodes.
func (c *Codec) Version() uint32 { return c.version }

// EncodeVersioned encodes a value that outlives a connection, because it is stored
// or forwarded, and therefore states its format:
//
//	+---+-----------------+-------+
//	| 0 | version: varint | value |
//	+---+-----------------+-------+
func EncodeVersioned(version uint32, value Codable) []byte {
	codec := borrowCodec([]byte{versionMarker}, version, false)
	defer codec.release()
	Uint(codec, &version)
	value.Code(codec)
	return codec.buffer
}

// DecodeVersioned is the inverse of EncodeVersioned, for formats up to maxVersion.
func DecodeVersioned(input []byte, maxVersion uint32, value Codable) error {
	if len(input) == 0 || input[0] != versionMarker {
		return decode(input, UnprefixedVersion, value, false)
	}
	var version uint32
	prefix := Codec{buffer: input[1:], decoding: true}
	if Uint(&prefix, &version); version <= UnprefixedVersion {
		prefix.Fail("format version is %d, expected more than %d", version, UnprefixedVersion)
		return prefix.err
	}
	if err := CheckVersion(version, maxVersion); err != nil {
		return err
	}
	return decode(prefix.buffer, version, value, false)
}
