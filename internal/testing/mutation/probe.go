package mutation

import (
	"fmt"
	"go/ast"
	"go/token"
	"slices"
)

// formatForced returns an expression that has the value forced. It keeps the text of
// condition, so that no variable becomes unused.
func formatForced(condition string, forced bool) string {
	if forced {
		return "(true || (" + condition + "))"
	}
	return "(false && (" + condition + "))"
}

// addProbe makes body report when patchedBody could behave differently: if a forced condition
// has the other value, or else if the innermost statement with all changes runs.
func (f *combinedFile) addProbe(body *ast.BlockStmt, patchedBody string, selector int) {
	original := f.getText(body.Pos(), body.End())
	prefixLength, suffixLength := measureCommonEnds(original, patchedBody)
	changeStart, changeEnd := body.Pos()+token.Pos(prefixLength), body.End()-token.Pos(suffixLength)
	statementStart, isProbed := body.Lbrace+1, false
	ast.Inspect(body, func(node ast.Node) bool {
		if node == nil || isProbed || node.Pos() > changeStart || node.End() < changeEnd {
			return false
		}
		for _, statement := range listStatements(node) {
			if statement.Pos() <= changeStart && changeEnd <= statement.End() {
				statementStart = statement.Pos()
			}
		}
		for _, forced := range []bool{false, true} {
			condition := formatForced(f.getText(node.Pos(), node.End()), forced)
			if _, isExpression := node.(ast.Expr); isExpression && f.getText(body.Pos(), node.Pos())+condition+f.getText(node.End(), body.End()) == patchedBody {
				opening := fmt.Sprintf("probeMutation(%d, %t, ", selector, forced)
				f.insertions = append(f.insertions, insertion{node.Pos(), node.End(), opening}, insertion{node.End(), node.End(), ")"})
				isProbed = true
			}
		}
		return true
	})
	if !isProbed {
		f.insertStatement(statementStart, fmt.Sprintf("probeMutation(%d, false, true)", selector))
	}
}

// measureCommonEnds returns the lengths of a common prefix and suffix that do not overlap.
func measureCommonEnds(a, b string) (prefixLength, suffixLength int) {
	limit := min(len(a), len(b))
	for prefixLength < limit && a[prefixLength] == b[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < limit && a[len(a)-1-suffixLength] == b[len(b)-1-suffixLength] {
		suffixLength++
	}
	return prefixLength, suffixLength
}

// listStatements returns the children of node before which a statement may be inserted.
func listStatements(node ast.Node) []ast.Stmt {
	switch node := node.(type) {
	case *ast.CaseClause:
		return node.Body
	case *ast.CommClause:
		return node.Body
	case *ast.BlockStmt:
		return slices.DeleteFunc(slices.Clone(node.List), func(statement ast.Stmt) bool {
			_, isCase := statement.(*ast.CaseClause)
			_, isCommunication := statement.(*ast.CommClause)
			return isCase || isCommunication
		})
	}
	return nil
}
