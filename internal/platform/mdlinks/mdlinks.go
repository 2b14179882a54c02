// Package mdlinks follows the relative links between Markdown pages, for the package's manual and for the tests that find dead ones.
package mdlinks

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

type page struct {
	links, anchors []string
}

var htmlLink = regexp.MustCompile(`\b(?:src|href)="([^"]*)"`)

func parse(source []byte) (p page) {
	inHTML := func(html []byte) {
		for _, match := range htmlLink.FindAllSubmatch(html, -1) {
			p.links = append(p.links, string(match[1]))
		}
	}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	ast.Walk(document, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering {
			return ast.WalkContinue, nil
		}
		switch n := node.(type) {
		case *ast.Link:
			p.links = append(p.links, string(n.Destination))
		case *ast.Image:
			p.links = append(p.links, string(n.Destination))
		case *ast.RawHTML:
			inHTML(n.Segments.Value(source))
		case *ast.HTMLBlock:
			inHTML(n.Lines().Value(source))
		case *ast.Heading:
			first := anchorOf(n, source)
			anchor := first
			for repeat := 1; slices.Contains(p.anchors, anchor); repeat++ {
				anchor = fmt.Sprint(first, "-", repeat)
			}
			p.anchors = append(p.anchors, anchor)
		}
		return ast.WalkContinue, nil
	})
	return p
}

// anchorOf follows GitHub's rule: lower case, hyphens for spaces, and no other punctuation.
func anchorOf(heading ast.Node, source []byte) string {
	var title []byte
	ast.Walk(heading, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if words, is := node.(*ast.Text); is && entering {
			title = append(title, words.Value(source)...)
		}
		return ast.WalkContinue, nil
	})
	return strings.Map(func(r rune) rune {
		switch {
		case r == ' ':
			return '-'
		case r == '-', r == '_', unicode.In(r, unicode.L, unicode.N, unicode.M):
			return unicode.ToLower(r)
		}
		return -1
	}, string(title))
}

// A crawl has read some of a tree's pages.
type crawl struct {
	tree    fs.FS
	pages   map[string]page
	reached map[string]bool
	dead    []error
}

// Follow starts at some files or folders of a tree, and returns all the files that they lead to, themselves included.
// A link to a folder leads to all that is in it. The error names each link to a file or a heading that the tree lacks.
func Follow(tree fs.FS, starts ...string) (files []string, err error) {
	c := &crawl{tree: tree, pages: make(map[string]page), reached: make(map[string]bool)}
	for _, start := range starts {
		c.dead = append(c.dead, c.reach(start))
	}
	for file := range c.reached {
		files = append(files, file)
	}
	slices.Sort(files)
	return files, errors.Join(c.dead...)
}

func (c *crawl) reach(target string) error {
	return fs.WalkDir(c.tree, target, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || c.reached[file] {
			return err
		}
		c.reached[file] = true
		if path.Ext(file) != ".md" {
			return nil
		}
		source, err := fs.ReadFile(c.tree, file)
		c.pages[file] = parse(source)
		for _, link := range c.pages[file].links {
			if err := c.follow(file, link); err != nil {
				c.dead = append(c.dead, fmt.Errorf("%s links to %s: %w", file, link, err))
			}
		}
		return err
	})
}

func (c *crawl) follow(from, link string) error {
	to, err := url.Parse(link)
	switch {
	case err != nil, to.IsAbs():
		return err
	case path.IsAbs(to.Path):
		return errors.New("that is no relative path")
	}
	target := from
	if to.Path != "" {
		target = path.Join(path.Dir(from), to.Path)
	}
	if err := c.reach(target); err != nil {
		return err
	}
	if to.Fragment != "" && !slices.Contains(c.pages[target].anchors, to.Fragment) {
		return errors.New("that page has no such heading")
	}
	return nil
}
