package architecture

import (
	"go/ast"
	"go/types"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxMethodCount is the size at which a type must be split, because any of its methods can change all of its state.
const maxMethodCount = 150

func TestNoTypeHasTooManyMethods(t *testing.T) {
	methodCounts := map[string]int{}
	for _, file := range parseSourceFiles(t) {
		for _, declaration := range file.syntax.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv != nil {
				typeName, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
				methodCounts[file.directory+"."+typeName]++
			}
		}
	}
	require.Positive(t, methodCounts["internal/protocol/owner.Shard"])
	for typeName, methodCount := range methodCounts {
		assert.LessOrEqual(t, methodCount, maxMethodCount, typeName)
	}
}
