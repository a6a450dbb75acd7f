package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
	"strings"
)

// The plot's size, and the edges of the area inside its axes.
const (
	plotWidth, plotHeight = 960, 460
	left, right           = 64.0, 936.0
	top, bottom           = 92.0, 392.0
)

const (
	readColour  = "#1f6fb2"
	writeColour = "#d1600a"
	inkColour   = "#333333"
	gridColour  = "#dddddd"
)

type series struct {
	name, colour string
	width        float64
	dashes       string
	values       func(*Phase) []float64
}

var allSeries = []series{
	{"reads p99", readColour, 2, "none", func(p *Phase) []float64 { return p.Reads.P99BySecond }},
	{"writes p99", writeColour, 2, "none", func(p *Phase) []float64 { return p.Writes.P99BySecond }},
	{"reads p50", readColour, 1, "4,3", func(p *Phase) []float64 { return p.Reads.P50BySecond }},
	{"writes p50", writeColour, 1, "4,3", func(p *Phase) []float64 { return p.Writes.P50BySecond }},
}

// A plot has time across and latency up, on a logarithmic scale.
type plot struct {
	bytes.Buffer
	phases          []*Phase
	seconds         float64
	lowest, highest float64 // powers of ten, of milliseconds
}

// Plot returns an SVG of latency second by second, with the phases marked.
func (r *Run) Plot() []byte {
	p := &plot{lowest: -1, highest: math.Ceil(math.Log10(r.CeilingMillis))}
	for i := range r.Phases {
		if phase := &r.Phases[i]; slices.Contains(judgedPhases, phase.Name) {
			p.phases = append(p.phases, phase)
			p.seconds += phase.Seconds
			p.highest = max(p.highest, math.Ceil(math.Log10(max(phase.Reads.WorstSecond, phase.Writes.WorstSecond))))
		}
	}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif">`+"\n", plotWidth, plotHeight)
	p.rectangle(0, 0, plotWidth, plotHeight, "white")
	p.text(left, 28, 17, "start", fmt.Sprintf("%s: a build of %.1f s on %s rows, at %s requests a second",
		r.Server, r.BuildSeconds, count(r.Rows), count(r.Rate)))
	p.text(left, 50, 13, "start", r.summary())
	p.drawPhases()
	p.drawAxes()
	p.line("#b00020", 1, "2,4", left, p.y(r.CeilingMillis), right, p.y(r.CeilingMillis))
	p.text(left+6, p.y(r.CeilingMillis)-5, 11, "start", fmt.Sprintf("%g ms ceiling", r.CeilingMillis))
	for i, s := range allSeries {
		p.drawSeries(s)
		x := left + 130*float64(i)
		p.line(s.colour, s.width, s.dashes, x, plotHeight-20, x+28, plotHeight-20)
		p.text(x+34, plotHeight-16, 12, "start", s.name)
	}
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) x(seconds float64) float64 { return left + (right-left)*seconds/p.seconds }

func (p *plot) y(millis float64) float64 {
	return bottom - (bottom-top)*(max(math.Log10(millis), p.lowest)-p.lowest)/(p.highest-p.lowest)
}

func (p *plot) drawPhases() {
	start := 0.0
	for _, phase := range p.phases {
		from, to := p.x(start), p.x(start+phase.Seconds)
		if phase.Name == During || phase.Name == Drop || phase.Name == Free {
			p.rectangle(from, top, to-from, bottom-top, "#fdf3d8")
		}
		p.text((from+to)/2, top-8, 13, "middle", phase.Name)
		start += phase.Seconds
	}
}

func (p *plot) drawAxes() {
	for power := p.lowest; power <= p.highest; power++ {
		millis := math.Pow(10, power)
		p.line(gridColour, 1, "none", left, p.y(millis), right, p.y(millis))
		p.text(left-8, p.y(millis)+4, 12, "end", fmt.Sprintf("%g ms", millis))
	}
	step := math.Pow(10, math.Floor(math.Log10(p.seconds/2)))
	if p.seconds/step > 10 {
		step *= 2
	}
	for seconds := 0.0; seconds <= p.seconds; seconds += step {
		p.line(inkColour, 1, "none", p.x(seconds), bottom, p.x(seconds), bottom+5)
		p.text(p.x(seconds), bottom+20, 12, "middle", fmt.Sprintf("%g s", seconds))
	}
}

func (p *plot) drawSeries(s series) {
	var points []float64
	start := 0.0
	for _, phase := range p.phases {
		for i, millis := range s.values(phase) {
			// A sliver at a phase's end has too few requests for a percentile.
			if length := min(1, phase.Seconds-float64(i)); millis > 0 && length > 0.1 {
				points = append(points, p.x(start+float64(i)+length/2), p.y(millis))
			}
		}
		start += phase.Seconds
	}
	p.line(s.colour, s.width, s.dashes, points...)
}

func (p *plot) line(colour string, width float64, dashes string, coordinates ...float64) {
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="%g" stroke-dasharray="%s" points="%s"/>`+"\n",
		colour, width, dashes, strings.Trim(fmt.Sprintf("%.1f", coordinates), "[]"))
}

func (p *plot) rectangle(x, y, width, height float64, colour string) {
	fmt.Fprintf(p, `<rect x="%.1f" y="%.1f" width="%.1f" height="%.1f" fill="%s"/>`+"\n", x, y, width, height, colour)
}

func (p *plot) text(x, y float64, size int, anchor, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" font-size="%d" text-anchor="%s" fill="%s">%s</text>`+"\n",
		x, y, size, anchor, inkColour, html.EscapeString(text))
}
