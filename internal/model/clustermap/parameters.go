package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/roamkv/roamkv/internal/model/wire"
)

// The valid ranges of Parameters.
const (
	KeyBytesLimit = 8 << 10
	// RecordBytesLimit lets a record, with the results that it remembers, fit in one frame.
	RecordBytesLimit = 4 << 20
	MinLeaseDuration = 200 * time.Millisecond
	MaxLeaseDuration = 30 * time.Second
)

// Parameters are the settings that an operator can change in a running cluster
// (M11). A zero field is unset. roamkv.ClusterSettings documents the fields.
type Parameters struct {
	MaxKeyBytes    int
	MaxRecordBytes int
	LeaseDuration  time.Duration
}

// DefaultParameters apply where nothing else is set.
var DefaultParameters = Parameters{MaxKeyBytes: 1 << 10, MaxRecordBytes: 1 << 20, LeaseDuration: 400 * time.Millisecond}

// GetParameters returns the parameters that are in effect.
func (s *Settings) GetParameters() Parameters {
	return s.Configured.WithDefaults(s.Inherited).WithDefaults(DefaultParameters)
}

// WithDefaults takes the unset fields of p from defaults.
func (p Parameters) WithDefaults(defaults Parameters) Parameters {
	return Parameters{
		MaxKeyBytes:    cmp.Or(p.MaxKeyBytes, defaults.MaxKeyBytes),
		MaxRecordBytes: cmp.Or(p.MaxRecordBytes, defaults.MaxRecordBytes),
		LeaseDuration:  cmp.Or(p.LeaseDuration, defaults.LeaseDuration),
	}
}

// ValidateChange checks that the set fields of p may replace those of current,
// which is zero for a new cluster.
func (p Parameters) ValidateChange(current Parameters) error {
	if 0 < p.MaxKeyBytes && p.MaxKeyBytes < current.MaxKeyBytes {
		return fmt.Errorf("config: MaxKeyBytes is %d, but cannot fall below %d, because records with longer keys would become unreachable",
			p.MaxKeyBytes, current.MaxKeyBytes)
	}
	return errors.Join(
		checkRange("MaxKeyBytes", p.MaxKeyBytes, 1, KeyBytesLimit),
		checkRange("MaxRecordBytes", p.MaxRecordBytes, 1, RecordBytesLimit),
		checkRange("LeaseDuration", p.LeaseDuration, MinLeaseDuration, MaxLeaseDuration),
	)
}

func checkRange[T int | time.Duration](name string, value, minimum, maximum T) error {
	if value != 0 && (value < minimum || value > maximum) {
		return fmt.Errorf("config: %s is %v, but must be from %v to %v", name, value, minimum, maximum)
	}
	return nil
}

// Code implements wire.Codable.
func (p *Parameters) Code(c *wire.Codec) {
	wire.Int(c, &p.MaxKeyBytes)
	wire.Int(c, &p.MaxRecordBytes)
	wire.Int(c, &p.LeaseDuration)
}
