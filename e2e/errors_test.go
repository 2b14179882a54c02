package e2e

import (
	"go/ast"
	"go/types"
	"regexp"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// onlyLooks matches the names of functions that change nothing, so that it does no harm to call them after a failure.
var onlyLooks = regexp.MustCompile(`^([Cc]heck|may|Err$|Errorf$|New$|Damaged$)`)

// Go evaluates every argument of cmp.Or, so a step that is written there also runs after an earlier one has failed.
func TestNoStepIsAnArgumentOfCmpOr(t *testing.T) {
	t.Parallel()
	dependOnSources()
	mode := packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	loaded, err := packages.Load(&packages.Config{Mode: mode, Dir: ".."}, "./...")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("the packages do not load: ", err)
	}
	seen := 0
	for _, pkg := range loaded {
		if pkg.PkgPath == module+"/internal/lab/workload" { // its validators have short names, and it changes nothing
			continue
		}
		for _, file := range pkg.Syntax {
			for node := range ast.Preorder(file) {
				arguments := errorsOfCmpOr(pkg.TypesInfo, node)
				for i, argument := range arguments {
					seen++
					call, isCall := ast.Unparen(argument).(*ast.CallExpr)
					if i > 0 && isCall && !onlyLooks.MatchString(calleeName(pkg.TypesInfo, call)) {
						t.Errorf("%s: %s runs even after a failure: give each step its own if", pkg.Fset.Position(call.Pos()), types.ExprString(call.Fun))
					}
				}
			}
		}
	}
	if seen == 0 {
		t.Error("no call of cmp.Or was found")
	}
}

// errorsOfCmpOr returns the arguments of a node that chooses among errors with cmp.Or.
func errorsOfCmpOr(info *types.Info, node ast.Node) []ast.Expr {
	call, isCall := node.(*ast.CallExpr)
	if !isCall {
		return nil
	}
	callee := typeutil.StaticCallee(info, call)
	if callee == nil || callee.FullName() != "cmp.Or" || info.TypeOf(call).String() != "error" {
		return nil
	}
	return call.Args
}

func calleeName(info *types.Info, call *ast.CallExpr) string {
	if callee := typeutil.Callee(info, call); callee != nil {
		return callee.Name()
	}
	return ""
}
