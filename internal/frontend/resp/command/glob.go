package command

// maxGlobWords has a bit for each element of the longest pattern, and one for its end.
const maxGlobWords = maxPatternBytes/64 + 1

// glob is a Redis pattern, which has *, ?, classes in brackets and backslash escapes. It is an automaton whose
// state i means that the first i elements other than * have matched. A match advances 64 states with each
// word and never backtracks, so it costs at most maxGlobWords steps for each byte of the text.
type glob struct {
	wordCount, finalState int
	// advances has, for each byte, wordCount words with the states that it advances. anyAdvances has those of ?.
	advances    []uint64
	anyAdvances [maxGlobWords]uint64
	// loops has the states that a * follows, and that thus stay after any byte.
	loops [maxGlobWords]uint64
}

// compileGlob returns nil, which matches every text, for "*". Of a pattern beyond maxPatternBytes it takes only that much.
func compileGlob(pattern string) *glob {
	if pattern == "*" {
		return nil
	}
	pattern = pattern[:min(len(pattern), maxPatternBytes)]
	g := &glob{wordCount: len(pattern)/64 + 1}
	g.advances = make([]uint64, 256*g.wordCount)
	for pattern != "" {
		word, bit, element := g.finalState/64, uint64(1)<<(g.finalState%64), pattern[0]
		switch pattern = pattern[1:]; {
		case element == '*':
			g.loops[word] |= bit
			continue
		case element == '?':
			g.anyAdvances[word] |= bit
		case element == '[':
			var members [256]bool
			members, pattern = parseClass(pattern)
			for character, isMember := range members {
				if isMember {
					g.advances[character*g.wordCount+word] |= bit
				}
			}
		case element == '\\' && pattern != "":
			element, pattern = pattern[0], pattern[1:]
			fallthrough
		default:
			g.advances[int(element)*g.wordCount+word] |= bit
		}
		g.finalState++
	}
	return g
}

// parseClass parses a class after its opening bracket. As in Redis, the end of the pattern also closes it.
func parseClass(class string) (members [256]bool, rest string) {
	isNegated := class != "" && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for class != "" && class[0] != ']' {
		low, high, size := class[0], class[0], 1
		switch {
		case class[0] == '\\' && len(class) > 1:
			low, high, size = class[1], class[1], 2
		case len(class) > 2 && class[1] == '-':
			low, high, size = min(class[0], class[2]), max(class[0], class[2]), 3
		}
		for character := int(low); character <= int(high); character++ {
			members[character] = true
		}
		class = class[size:]
	}
	for character := range members {
		members[character] = members[character] != isNegated
	}
	return members, class[min(1, len(class)):]
}

func (g *glob) matchText(text string) bool {
	if g == nil {
		return true
	}
	states := [maxGlobWords]uint64{1}
	finalWord, finalBit := g.finalState/64, uint64(1)<<(g.finalState%64)
	for index := range len(text) {
		if states[finalWord]&g.loops[finalWord]&finalBit != 0 {
			return true
		}
		var carry, union uint64
		for word, advances := range g.advances[int(text[index])*g.wordCount:][:finalWord+1] {
			advanced := states[word] & (advances | g.anyAdvances[word])
			states[word], carry = advanced<<1|carry|states[word]&g.loops[word], advanced>>63
			union |= states[word]
		}
		if union == 0 {
			return false
		}
	}
	return states[finalWord]&finalBit != 0
}
