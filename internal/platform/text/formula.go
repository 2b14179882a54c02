package text

import "regexp"

// innerFormula matches where a formula would start if a spreadsheet split the row at semicolons, as some countries' do.
var innerFormula = regexp.MustCompile(`([;\n])([ "]*[=+@-])`)

// GuardInnerFormulas puts an apostrophe before each such place in a field of a CSV file.
func GuardInnerFormulas(field string) string { return innerFormula.ReplaceAllString(field, "$1'$2") }
