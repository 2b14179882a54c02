package ingress

import "testing"

// LimitAwaited and LimitSurveys lower a bound of every relay for one test.

func LimitAwaited(t *testing.T, names int) { limit(t, &allAwaited, names) }

func LimitSurveys(t *testing.T, surveys int) { limit(t, &mostSurveys, surveys) }

func limit(t *testing.T, bound *int, to int) {
	before := *bound
	*bound = to
	t.Cleanup(func() { *bound = before })
}
