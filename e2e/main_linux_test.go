package e2e

import (
	"testing"

	"tideline.example/driftwood/internal/testkit/webtest"
)

func runTests(m *testing.M) { webtest.Main(m) }
