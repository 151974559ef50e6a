package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// nullableFields have no default: null and absence both mean none.
var nullableFields = []string{"events", "holder", "restart_after_s"}

// fieldChecker rejects what encoding/json ignores in valid JSON: null, and all but
// the last of the fields with one name.
type fieldChecker struct {
	text    []byte
	decoder *json.Decoder
}

func checkIgnoredValues(text []byte) error {
	return fieldChecker{text, json.NewDecoder(bytes.NewReader(text))}.checkValue("")
}

func (c fieldChecker) checkValue(field string) error {
	token, err := c.decoder.Token()
	switch {
	case err != nil:
		return err
	case token == nil && !slices.Contains(nullableFields, field):
		return c.newError(field, "is null; give a value, or omit it")
	case token != json.Delim('{') && token != json.Delim('['):
		return nil
	}
	for isSeen := map[string]bool{}; c.decoder.More(); {
		name := fmt.Sprintf("%s[%d]", field, len(isSeen))
		if token == json.Delim('{') {
			key, err := c.decoder.Token()
			if err != nil {
				return err
			}
			name = strings.ToLower(key.(string))
		}
		if isSeen[name] {
			return c.newError(name, "appears twice")
		}
		isSeen[name] = true
		if err := c.checkValue(name); err != nil {
			return err
		}
	}
	_, err = c.decoder.Token()
	return err
}

func (c fieldChecker) newError(field, problem string) error {
	return fmt.Errorf("line %d: field %q %s", findLine(c.text, c.decoder.InputOffset()), field, problem)
}

func findLine(text []byte, offset int64) int { return 1 + bytes.Count(text[:offset], []byte("\n")) }
