package daemon

import (
	"errors"

	"github.com/spf13/pflag"
)

// removedSettings has the error for each setting of a node that earlier releases accepted.
var removedSettings = map[string]removedValue{
	"confirm-reads":    "the setting was removed; delete it, because every read is confirmed unless lease_reads is set",
	"max-key-bytes":    describeRemovedLimit("--max-key-bytes"),
	"max-record-bytes": describeRemovedLimit("--max-record-bytes"),
}

func describeRemovedLimit(flag removedValue) removedValue {
	return "the setting was removed; delete it, and pass " + flag + " to 'roamkv configure' or 'roamkv init'. " +
		"'roamkv status' shows the limit that the cluster has"
}

// removedValue is a flag that refuses every value, with itself as the error.
type removedValue string

func (v removedValue) String() string   { return "" }
func (v removedValue) Type() string     { return "removed" }
func (v removedValue) Set(string) error { return errors.New(string(v)) }

// defineRemovedFlags makes a flag, a variable or a key that names a removed setting fail.
func defineRemovedFlags(flags *pflag.FlagSet) {
	for name, value := range removedSettings {
		flags.AddFlag(&pflag.Flag{Name: name, Value: value, NoOptDefVal: "true", Hidden: true})
	}
}
