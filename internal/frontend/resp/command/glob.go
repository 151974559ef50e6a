package command

// matchGlob reports whether text matches a Redis pattern, which has *, ?,
// classes in brackets and backslash escapes. It backtracks only to the last *,
// so its cost is at most the product of the two lengths.
func matchGlob(pattern, text string) bool {
	var retryPattern, retryText string
	for pattern != "" || text != "" {
		if pattern == "*" {
			return true
		}
		if pattern != "" && pattern[0] == '*' {
			pattern = pattern[1:]
			retryPattern, retryText = pattern, text
			continue
		}
		if pattern != "" && text != "" {
			if rest, isMatch := matchCharacter(pattern, text[0]); isMatch {
				pattern, text = rest, text[1:]
				continue
			}
		}
		if retryText == "" {
			return false
		}
		retryText = retryText[1:]
		pattern, text = retryPattern, retryText
	}
	return true
}

// matchCharacter matches the first element of pattern, and returns the rest.
func matchCharacter(pattern string, character byte) (rest string, isMatch bool) {
	switch {
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		pattern = pattern[1:]
	}
	return pattern[1:], pattern[0] == character
}

// matchClass matches a class after its opening bracket. As in Redis, the end of
// the pattern also closes it.
func matchClass(class string, character byte) (rest string, isMatch bool) {
	isNegated := class != "" && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for class != "" {
		low, high, size := class[0], class[0], 1
		switch {
		case class[0] == ']':
			return class[1:], isMatch != isNegated
		case class[0] == '\\' && len(class) > 1:
			low, high, size = class[1], class[1], 2
		case len(class) > 2 && class[1] == '-':
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		isMatch, class = isMatch || (low <= character && character <= high), class[size:]
	}
	return "", isMatch != isNegated
}
