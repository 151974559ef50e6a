package daemon

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"

	"github.com/roamkv/roamkv/internal/support/textfile"
)

// EnvironmentPrefix starts the name of every environment variable.
const EnvironmentPrefix = "ROAMKV_"

func formatKey(flagName string) string { return strings.ReplaceAll(flagName, "-", "_") }

// ApplyEnvironment sets each flag that is still unset from its variable: data-dir
// from ROAMKV_DATA_DIR, for example.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	var problems []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := EnvironmentPrefix + strings.ToUpper(formatKey(flag.Name))
		if text, found := os.LookupEnv(variable); found && !flag.Changed {
			if err := setFlag(flag, text); err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", variable, err))
			}
		}
	})
	return errors.Join(problems...)
}

func setFlag(flag *pflag.Flag, text string) error {
	if err := flag.Value.Set(text); err != nil {
		return fmt.Errorf("invalid value %q: %w", text, err)
	}
	flag.Changed = true
	return nil
}

// ApplyFile sets each flag that is still unset from a TOML file: data-dir from
// the key data_dir, for example. An unknown key is an error.
func ApplyFile(flags *pflag.FlagSet, path string) error {
	content, err := textfile.Read(path)
	if err != nil {
		return err
	}
	var values map[string]any
	if err := toml.Unmarshal(content, &values); err != nil {
		if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
			line, column := decodeError.Position()
			return fmt.Errorf("%s:%d:%d: %s", path, line, column, describeDecodeError(decodeError, string(content)))
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	var problems []error
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := applyKey(flags, key, values[key], filepath.Dir(path)); err != nil {
			problems = append(problems, fmt.Errorf("%s: key %q: %w", path, key, err))
		}
	}
	return errors.Join(problems...)
}

// describeDecodeError corrects the parser's message, which names the first byte of a
// multi-byte character as if it were a character.
func describeDecodeError(err *toml.DecodeError, content string) string {
	line, column := err.Position()
	lines := strings.Split(content, "\n")
	if line > len(lines) || column > len(lines[line-1]) {
		return err.Error()
	}
	rest := lines[line-1][column-1:]
	character, _ := utf8.DecodeRuneInString(rest)
	return strings.Replace(err.Error(), fmt.Sprintf("%#U", rest[0]), fmt.Sprintf("%U %q", character, character), 1)
}

func applyKey(flags *pflag.FlagSet, key string, value any, directory string) error {
	flag := flags.Lookup(strings.ReplaceAll(strings.ToLower(key), "_", "-"))
	switch {
	case flag == nil:
		return errors.New("unknown setting; 'roamkv serve --help' lists them, and the file has no tables")
	case flag.Hidden:
		return flag.Value.Set("")
	case key != formatKey(flag.Name):
		return fmt.Errorf("must be spelled %s", formatKey(flag.Name))
	case flag.Changed:
		return nil
	}
	flagType := flag.Value.Type()
	switch value := value.(type) {
	case string:
		if flagType == "path" && value != "" && !filepath.IsAbs(value) {
			value = filepath.Join(directory, value)
		}
		return setFlag(flag, value)
	case int64:
		if flagType == "int" || flagType == "size" {
			return setFlag(flag, strconv.FormatInt(value, 10))
		}
	case bool:
		if flagType == "bool" {
			return setFlag(flag, strconv.FormatBool(value))
		}
	case []any:
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			return setList(list, value)
		}
	}
	return fmt.Errorf("the value %v has the wrong type; write it as a quoted string", value)
}

func setList(list pflag.SliceValue, elements []any) error {
	texts := make([]string, len(elements))
	for index, element := range elements {
		var isString bool
		if texts[index], isString = element.(string); !isString {
			return fmt.Errorf("the element %v must be a quoted string", element)
		}
	}
	return list.Replace(texts)
}
