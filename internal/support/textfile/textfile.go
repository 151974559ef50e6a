// Package textfile reads the small files that operators edit.
package textfile

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxFileBytes = 1 << 20

var errTooLarge = fmt.Errorf("exceeds %d bytes", maxFileBytes)

// Read decodes the file at path by its byte order mark, if it has one.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := Decode(file)
	if errors.Is(err, errTooLarge) {
		return nil, fmt.Errorf("%s %w", path, err)
	}
	return content, err
}

// Decode is Read for an open file.
func Decode(input io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if len(content) > maxFileBytes {
		return nil, errTooLarge
	}
	return content, err
}
