// Package plot draws a run's waits and the adoption of its rosters as an SVG image.
package plot

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"strconv"
	"strings"

	"tideline.example/driftwood/internal/lab/check"
)

// The layout, in pixels.
const (
	width, height = 900, 560
	left, right   = 70.0, width - 30.0

	slots       = 160
	labelSpace  = 56  // between the labels of two faults or rosters
	curvePoints = 200 // at most, for one roster
)

// A panel is the vertical extent of one chart.
type panel struct{ top, bottom float64 }

var (
	waitPanel   = panel{80, 320}
	rosterPanel = panel{380, 505}
)

// y places a share of the panel's height.
func (p panel) y(share float64) float64 { return p.bottom - share*(p.bottom-p.top) }

// The colours stay apart under the common kinds of colour blindness.
const (
	blue   = "#0072b2"
	orange = "#d55e00"
	green  = "#009e73"
	grey   = "#999"
	ink    = "#222"
)

type canvas struct {
	bytes.Buffer
	check.Timeline
}

// SVG draws a run.
func SVG(w io.Writer, r *check.Run) error {
	c := &canvas{Timeline: r.Timeline(slots)}
	c.Length = max(c.Length, 1000)
	title := cmp.Or(c.Workload, "run") + ": waits and roster adoption"
	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" role="img">`+"\n", width, height)
	fmt.Fprintf(c, "<title>%s</title>\n<rect width=\"100%%\" height=\"100%%\" fill=\"#fff\"/>\n", escape(title))
	fmt.Fprintf(c, `<text x="%g" y="24" font-size="16" font-weight="bold" fill="%s">%s</text>`+"\n", left, ink, escape(title))
	c.timeAxis()
	c.faults()
	c.waits()
	c.adoptions()
	c.WriteString("</svg>\n")
	_, err := c.WriteTo(w)
	return err
}

// escape makes any text safe in XML, which has no way to write most control characters.
func escape(s string) string {
	quoted := strconv.Quote(s)
	return html.EscapeString(quoted[1 : len(quoted)-1])
}

func (c *canvas) x(at check.Millis) float64 {
	return left + (right-left)*min(max(float64(at/c.Length), 0), 1)
}

func (c *canvas) text(x, y float64, anchor, colour, s string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, escape(s))
}

func (c *canvas) grid(x1, y1, x2, y2 float64) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="#e4e4e4"/>`+"\n", x1, y1, x2, y2)
}

func (c *canvas) curve(path, colour string) {
	fmt.Fprintf(c, `<path d="%s" fill="none" stroke="%s" stroke-width="1.6" stroke-linejoin="round" stroke-linecap="round"/>`+"\n", path, colour)
}

func (c *canvas) timeAxis() {
	seconds := float64(c.Length / 1000)
	step := math.Pow(10, math.Floor(math.Log10(seconds/2)))
	for _, times := range []float64{1, 2, 5} {
		if seconds/(step*times) <= 12 {
			step *= times
			break
		}
	}
	for i := 0.0; i*step <= seconds; i++ {
		x := c.x(check.Millis(i * step * 1000))
		c.grid(x, waitPanel.top, x, waitPanel.bottom)
		c.grid(x, rosterPanel.top, x, rosterPanel.bottom)
		c.text(x, rosterPanel.bottom+18, "middle", ink, fmt.Sprintf("%.6g", i*step))
	}
	c.text((left+right)/2, rosterPanel.bottom+40, "middle", ink, "seconds from the start")
}

func (c *canvas) faults() {
	free := 0.0
	for _, mark := range c.Marks {
		x := c.x(mark.At)
		fmt.Fprintf(c, `<path d="M%.1f %gV%g" stroke="%s" stroke-dasharray="3 4" stroke-opacity="0.5"/>`+"\n", x, waitPanel.top, waitPanel.bottom, ink)
		if x >= free {
			c.text(x, waitPanel.top-6, "middle", ink, string(mark.Op))
			free = x + labelSpace
		}
	}
}

// waits draws on a scale of powers of ten. What never arrived is drawn at its top.
func (c *canvas) waits() {
	low, high, never := 0.0, 2.0, false
	for _, s := range c.Slots {
		never = never || s.Never > 0
		for _, m := range []check.Millis{s.P50, s.P99, s.Max} {
			if s.Count > 0 && !m.Never() && m > 0 {
				low, high = min(low, math.Floor(math.Log10(float64(m)))), max(high, math.Ceil(math.Log10(float64(m))))
			}
		}
	}
	if never {
		high++
	}
	y := func(power float64) float64 { return waitPanel.y((min(max(power, low), high) - low) / (high - low)) }
	for power := low; power <= high; power++ {
		label := fmt.Sprintf("%g ms", math.Pow(10, power))
		if never && power == high {
			label = "never"
		} else if power >= 3 {
			label = fmt.Sprintf("%g s", math.Pow(10, power-3))
		}
		c.grid(left, y(power), right, y(power))
		c.text(left-8, y(power)+4, "end", ink, label)
	}
	c.text(left, waitPanel.top-30, "start", ink, "Wait from due to received, with both devices present")
	for i, line := range []struct {
		name, colour string
		of           func(check.Slot) check.Millis
	}{
		{"longest", grey, func(s check.Slot) check.Millis { return s.Max }},
		{"p99", orange, func(s check.Slot) check.Millis { return s.P99 }},
		{"median", blue, func(s check.Slot) check.Millis { return s.P50 }},
	} {
		var path strings.Builder
		drawing := false
		for _, s := range c.Slots {
			if s.Count > 0 {
				point := fmt.Sprintf("%.1f %.1f", c.x(s.At), y(math.Log10(max(float64(line.of(s)), 0))))
				if !drawing {
					path.WriteString("M" + point)
				}
				path.WriteString("L" + point)
			}
			drawing = s.Count > 0
		}
		c.curve(path.String(), line.colour)
		x := right - 240 + 85*float64(i)
		c.curve(fmt.Sprintf("M%g %gh18", x, waitPanel.top-34), line.colour)
		c.text(x+24, waitPanel.top-30, "start", ink, line.name)
	}
}

func (c *canvas) adoptions() {
	c.text(left, rosterPanel.top-26, "start", ink, "Devices that hold each new roster")
	for _, share := range []float64{0, 0.5, 1} {
		c.grid(left, rosterPanel.y(share), right, rosterPanel.y(share))
		c.text(left-8, rosterPanel.y(share)+4, "end", ink, fmt.Sprintf("%g%%", 100*share))
	}
	free := 0.0
	for _, a := range c.Adoptions {
		var path strings.Builder
		fmt.Fprintf(&path, "M%.1f %.1f", c.x(a.At), rosterPanel.bottom)
		every := len(a.Held)/curvePoints + 1
		for i, at := range a.Held {
			if i%every == 0 || i == len(a.Held)-1 {
				fmt.Fprintf(&path, "H%.1fV%.1f", c.x(at), rosterPanel.y(float64(i+1)/float64(max(a.Devices, len(a.Held)))))
			}
		}
		c.curve(fmt.Sprintf("%sH%g", &path, right), green)
		if x := c.x(a.At); x >= free {
			label := fmt.Sprintf("v%d", a.Version)
			c.text(x, rosterPanel.top-6, "middle", ink, label)
			free = x + max(labelSpace/2, 8*float64(len(label)))
		}
	}
}
