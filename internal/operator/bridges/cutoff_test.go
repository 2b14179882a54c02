package bridges

import "testing"

func TestABridgeWhoseGateReachesNoRelayIsDown(t *testing.T) {
	h := Health{Bridge: pool(t, 1, 1, 0).Pool(New)[0], Verdict: Unknown}
	Prober{}.count(&h, func() (Report, error) { return Report{CutOff: true}, nil })
	if warnings := Warnings([]Health{h}); h.Verdict != Down || len(warnings) != 1 {
		t.Errorf("it is %s, with the warnings %q", h.Verdict, warnings)
	}
}
