package record

import (
	"math"
	"math/big"
	"strconv"
	"strings"
)

const (
	maxIntegerBytes = len("-9223372036854775808")
	maxFloatBytes   = 5 << 10
	// Redis adds floats as x87 long doubles and prints 17 decimal places, which
	// is why 0.1 + 0.2 is 0.3 there.
	floatPrecisionBits = 64
	floatDecimalPlaces = 17
)

// ParseInteger parses a decimal integer as Redis does: only the canonical form
// is valid, without a plus sign, spaces or leading zeros.
func ParseInteger(text string) (int64, bool) {
	digits := strings.TrimPrefix(text, "-")
	if digits == "" || len(text) > maxIntegerBytes || digits[0] == '+' || (digits[0] == '0' && text != "0") {
		return 0, false
	}
	value, err := strconv.ParseInt(text, 10, 64)
	return value, err == nil
}

// IsFloat reports whether text is a valid operand of IncrementFloat.
func IsFloat(text string) bool { return parseFloat(text) != nil }

// addInteger returns the sum of a stored value and delta in Number.
func addInteger(stored string, found bool, delta int64) Result {
	value, isValid := ParseInteger(stored)
	if found && !isValid {
		return Result{Failure: FailureNotInteger}
	}
	sum, isValid := addChecked(value, delta)
	if !isValid {
		return Result{Failure: FailureOverflow}
	}
	return Result{Found: found, Number: sum}
}

// addChecked returns the sum, and false if it overflows.
func addChecked(first, second int64) (int64, bool) {
	sum := first + second
	return sum, (sum > first) == (second > 0)
}

// addFloat returns the sum of a stored value and delta in Value.
func addFloat(stored string, found bool, delta string) Result {
	if !found {
		stored = "0"
	}
	sum, addend := parseFloat(stored), parseFloat(delta)
	if sum == nil || addend == nil {
		return Result{Failure: FailureNotFloat}
	}
	if sum.IsInf() || addend.IsInf() {
		return Result{Failure: FailureOverflow}
	}
	if rounded, _ := sum.Add(sum, addend).Float64(); math.IsInf(rounded, 0) {
		return Result{Failure: FailureOverflow}
	}
	text := strings.TrimSuffix(strings.TrimRight(sum.Text('f', floatDecimalPlaces), "0"), ".")
	if text == "-0" {
		text = "0"
	}
	return Result{Found: found, Value: text}
}

// parseFloat returns nil unless text is a decimal number or an infinity. It
// limits the range to that of a float64, which bounds the cost of big.Float.
func parseFloat(text string) *big.Float {
	if len(text) > maxFloatBytes || strings.ContainsAny(text, "_xX") {
		return nil
	}
	value := new(big.Float).SetPrec(floatPrecisionBits)
	rounded, err := strconv.ParseFloat(text, 64)
	switch {
	case err != nil || math.IsNaN(rounded):
		return nil
	case rounded == 0 || math.IsInf(rounded, 0):
		return value.SetFloat64(rounded)
	}
	if _, _, err := value.Parse(text, 10); err != nil {
		return nil
	}
	return value
}
