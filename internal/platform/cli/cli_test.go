package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

type waitCommand struct {
	For  time.Duration `default:"1m"`
	Life *time.Duration
}

func (waitCommand) Run() error { return nil }

func TestDurationsMayBeInDays(t *testing.T) {
	for typed, want := range map[string]time.Duration{"5s": 5 * time.Second, "168h": 7 * day, "7d": 7 * day, "0": 0} {
		var c waitCommand
		if status := Run("wait", "", &c, []string{"--life", typed}); status != Done || *c.Life != want || c.For != time.Minute {
			t.Errorf("%s gave status %d and %+v", typed, status, c)
		}
	}
	for _, typed := range []string{"7", "d", "-1d", "1w", "7 days", "106752d", ""} {
		if status := Run("wait", "", new(waitCommand), []string{"--for=" + typed}); status != WrongCall {
			t.Errorf("%q gave status %d", typed, status)
		}
	}
}

type burnCommand struct {
	Names   []string `arg:""`
	With    []string
	Yes     bool   `short:"y"`
	Metrics string `blank:""`
}

func (burnCommand) Run() error { return nil }

func TestArgumentsMayStandBetweenFlags(t *testing.T) {
	var program struct {
		Burn burnCommand `cmd:""`
	}
	status := Run("root", "", &program, []string{"burn", "a", "--with", "d", "b", "-y", "--with=e", "-", "- x", "--metrics", "", "--", "-5", "--with"})
	if got := fmt.Sprint(status, program.Burn); got != "0 {[a b - - x -5 --with] [d e] true }" {
		t.Errorf("got %s", got)
	}
	for _, wrong := range [][]string{{"burn", "a", "--with", ""}, {"burn", "a", "--with= "}, {"burn", "a", "--with"}, {"burn", "a", "--wiht", "d"}, {"brun", "a"}} {
		if status := Run("root", "", &program, wrong); status != WrongCall {
			t.Errorf("%q gave status %d", wrong, status)
		}
	}
}

type postCommand struct {
	Team   string
	Attach []string `type:"path"`
	Loud   *bool    `negatable:""`
	Yes    bool
}

func (postCommand) Run() error { return nil }

func TestAFlagThatIsGivenTwiceAddsUpOrIsRefused(t *testing.T) {
	for line, want := range map[string]int{
		"--team a --team b": WrongCall, "--team=a --yes --team b": WrongCall, "--loud --no-loud": WrongCall, "--yes --yes=false": WrongCall,
		"--team a --team=a": Done, "--yes --yes": Done, "--no-loud": Done,
	} {
		if status := Run("post", "", new(postCommand), strings.Fields(line)); status != want {
			t.Errorf("%s gave status %d", line, status)
		}
	}
	var c postCommand
	if status := Run("post", "", &c, []string{"--attach", "a", "--attach", "b"}); status != Done || len(c.Attach) != 2 {
		t.Errorf("two attachments gave status %d and %q", status, c.Attach)
	}
}

func TestJSONCannotControlATerminal(t *testing.T) {
	var out strings.Builder
	if err := JSON(&out, "é<\x1b\x7f\u009b\u202e\n"); err != nil || out.String() != `"é<\u001b\u007f\u009b\u202e\n"`+"\n" {
		t.Errorf("got %q, %v", &out, err)
	}
}

type saveCommand struct {
	Save bool
	Into string `default:"." needs:"save"`
	Host string `arg:"" optional:""`
}

func (saveCommand) Run() error { return nil }

func TestNoFlagIsDroppedBesideAnotherOrBeforeADefaultCommand(t *testing.T) {
	for line, want := range map[string]int{
		"box show --into a": WrongCall, "box --into a": WrongCall, "box --save --into a --into b": WrongCall,
		"box h --save --into a --into b": WrongCall, "box --save --into=": WrongCall,
		"box": Done, "box h": Done, "box --into a h --save": Done, "box show --save --into a": Done, "box burn a": Done,
	} {
		var program struct {
			Box struct {
				Show saveCommand `cmd:"" default:"withargs"`
				Burn burnCommand `cmd:""`
			} `cmd:""`
		}
		if status := Run("p", "", &program, strings.Fields(line)); status != want {
			t.Errorf("%s gave status %d", line, status)
		}
	}
}
