package access

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/roamkv/roamkv/internal/model/clientapi"
)

// This file parses a users file. Its errors reach logs and the status, and any text of an invalid
// file may be a misplaced password. So they name a line, and quote neither it nor the parser.

const (
	maxUserNameBytes = 64
	maxScopeBytes    = 16 << 10
)

var rolesByName = map[string]Role{"read": RoleReadOnly, "write": RoleReadWrite, "admin": RoleAdmin}

// GetName returns the name of r in a users file, or "" for RoleNone.
func (r Role) GetName() string {
	for name, role := range rolesByName {
		if role == r {
			return name
		}
	}
	return ""
}

// userEntry is one table of a users file.
type userEntry struct {
	name      string
	passwords []string
	rights
}

func parseUsers(path string, content []byte, minBytes int, sharedPasswords []string) (entries []userEntry, err error) {
	if len(bytes.TrimSpace(content)) == 0 {
		return nil, fmt.Errorf("%s is empty; a file without users needs a comment", path)
	}
	var tables map[string]any
	if err := toml.Unmarshal(content, &tables); err != nil {
		if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
			line, _ := decodeError.Position()
			path = fmt.Sprintf("%s:%d", path, line)
		}
		return nil, fmt.Errorf(`%s: invalid TOML; expected [name] or setting = "value" with straight quotes, and no name or setting twice`, path)
	}
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		entry := userEntry{name: name}
		if setting, err := entry.parseTable(tables[name], minBytes); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, findLine(content, name, setting), err)
		}
		if err := checkDistinctPasswords(sharedPasswords, nil, entry.passwords); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, findLine(content, name, "password"), err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// parseTable returns the setting at fault with each error, or "" for the table itself.
func (e *userEntry) parseTable(value any, minBytes int) (setting string, err error) {
	table, isTable := value.(map[string]any)
	if !isTable {
		return "", errors.New("expected a table such as [billing], followed by password, role and prefixes")
	}
	// Basic authentication ends the name at the first colon.
	if e.name == "" || len(e.name) > maxUserNameBytes || strings.ContainsFunc(e.name, func(character rune) bool { return character <= ' ' || character > '~' || character == ':' }) {
		return "", fmt.Errorf("a user name must have 1 to %d printable ASCII characters, without spaces or colons", maxUserNameBytes)
	}
	for _, setting := range slices.Sorted(maps.Keys(table)) {
		if setting != "password" && setting != "role" && setting != "prefixes" {
			return setting, errors.New(`unknown setting; a user has password, role and prefixes, and a name with a dot needs quotes, as in ["a.b"]`)
		}
	}
	if e.passwords, err = parsePasswords(table["password"], minBytes); err != nil {
		return "password", err
	}
	roleName, _ := table["role"].(string)
	if e.role = rolesByName[roleName]; e.role == RoleNone {
		return "role", errors.New(`role is required, and must be "read", "write" or "admin"`)
	}
	e.scope, err = parseScope(table["prefixes"])
	return "prefixes", err
}

// convertStrings returns nil unless value is a string or an array of strings.
func convertStrings(value any) (texts []string) {
	elements, isArray := value.([]any)
	if !isArray {
		elements = []any{value}
	}
	for _, element := range elements {
		text, isString := element.(string)
		if !isString {
			return nil
		}
		texts = append(texts, text)
	}
	return texts
}

func parsePasswords(value any, minBytes int) ([]string, error) {
	switch passwords := convertStrings(value); {
	case len(passwords) == 0 || len(passwords) > maxPasswordCount:
		return nil, errors.New("password is required, and must be a quoted string or an array of two")
	case findMinLength(passwords) < minBytes:
		return nil, fmt.Errorf("password has %d bytes, expected at least %d", findMinLength(passwords), minBytes)
	case slices.ContainsFunc(passwords, func(password string) bool { return password != strings.TrimSpace(password) }):
		return nil, errors.New("password starts or ends with white space; remove it")
	default:
		return passwords, nil
	}
}

// parseScope has no default, so that a lost line never grants every key.
func parseScope(value any) (clientapi.KeyScope, error) {
	prefixes := convertStrings(value)
	switch scope := clientapi.NewKeyScope(prefixes...); {
	case len(prefixes) == 0:
		return "", errors.New(`prefixes is required, and must be an array of quoted strings such as ["billing:"], or [""] for every key`)
	case len(prefixes) > 1 && slices.Contains(prefixes, ""):
		return "", errors.New(`the prefix "" permits every key, so it must be the only one`)
	case slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasSuffix(prefix, "*") }):
		return "", errors.New(`a prefix ends with *, but prefixes are not patterns; remove it, or write [""] for every key`)
	case slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.ContainsFunc(prefix, unicode.IsControl) }):
		return "", errors.New("a prefix contains a control character")
	case len(scope) > maxScopeBytes:
		return "", fmt.Errorf("prefixes has %d bytes, and the limit is %d", len(scope), maxScopeBytes)
	default:
		return scope, nil
	}
}

// findLine returns the line of a user's setting in valid TOML, or else the first line of that user.
func findLine(content []byte, name, setting string) (userLine int) {
	var parser unstable.Parser
	var tablePath []string
	for parser.Reset(content); parser.NextExpression(); {
		expression, line := parser.Expression(), 0
		var path []string
		for keys := expression.Key(); keys.Next(); {
			path, line = append(path, string(keys.Node().Data)), parser.Shape(keys.Node().Raw).Start.Line
		}
		if expression.Kind == unstable.KeyValue {
			path = slices.Concat(tablePath, path)
		} else {
			tablePath = path
		}
		if path[0] != name {
			continue
		}
		if userLine = cmp.Or(userLine, line); len(path) > 1 && path[1] == setting {
			return line
		}
	}
	return userLine
}
