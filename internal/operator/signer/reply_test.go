package signer

import (
	"strings"
	"testing"

	"tideline.example/driftwood/roster"
)

func TestAnApprovalMayComeInAReplyThatQuotesTheProposal(t *testing.T) {
	o := newOffice(t, 1)
	p := must(Propose(o.last, Charter{Successors: []roster.Commitment{newSuccessor(t).Fingerprint()}}))
	quoted := "On Monday you wrote:\n> " + strings.ReplaceAll(string(p.Bytes()), "\n", "\n> ") + "\n"
	approval := string(must(o.heir.Approve(p)))
	if err := p.Add([]byte(quoted)); err == nil {
		t.Error("the proposal passed for an approval")
	}
	for _, reply := range []string{approval + "\n" + quoted, quoted + "\n" + approval} {
		if err := p.Add([]byte(reply)); err != nil || p.CheckQuorum(nil) != nil {
			t.Errorf("%v:\n%s", err, reply)
		}
	}
}
