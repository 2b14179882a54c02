package mdlinks

import (
	"strings"
	"testing"
	"testing/fstest"
)

func TestFollowFindsEachDeadLinkAndNoOther(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text)} }
	tree := fstest.MapFS{
		"README.md": file("# Top\n[a](docs/a.md#the-roll-calls-csv) [again](docs/a.md#twice-1) [web](https://example.org/x) [here](#top)\n" +
			"`[code](no.md)`\n\n```\n[fenced](no.md)\n```\n\n<img src=\"docs/a.png\">\n\n| x |\n| - |\n| [folder](examples) |\n"),
		"docs/a.md": file("## The roll call's `CSV`\n## Twice\n## Twice\n```sh\n# Comment\n```\n" +
			"[1](gone.md) [2](#comment) [3](../README.md#twice) [4](../../out.md) ![5](gone.png) <img src=\"lost.png\"> [7][ref] [8](/README.md)\n\n[ref]: a.png#top\n"),
		"docs/a.png":       file(""),
		"docs/unlinked.md": file("[x](gone.md)"),
		"examples/one/x":   file(""),
	}
	files, err := Follow(tree, "README.md")
	if got := strings.Join(files, " "); got != "README.md docs/a.md docs/a.png examples/one/x" {
		t.Errorf("the README leads to %s", got)
	}
	dead := []string{"gone.md", "#comment", "../README.md#twice", "../../out.md", "gone.png", "lost.png", "a.png#top", "/README.md"}
	if err == nil || strings.Count(err.Error(), " links to ") != len(dead) {
		t.Fatalf("the dead links are: %v", err)
	}
	for _, link := range dead {
		if !strings.Contains(err.Error(), "docs/a.md links to "+link+": ") {
			t.Errorf("%s is not among: %v", link, err)
		}
	}
}
