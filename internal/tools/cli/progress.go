package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	terminalProgressInterval = 100 * time.Millisecond
	logProgressInterval      = 5 * time.Second
)

// progressLine shows the state of a long operation: on a terminal as one line that is redrawn,
// and elsewhere as an occasional line. It is safe for concurrent use.
type progressLine struct {
	output     io.Writer
	isTerminal bool

	mutex     sync.Mutex
	stage     string
	printedAt time.Time
}

func newProgressLine(output io.Writer) *progressLine {
	return &progressLine{output: output, isTerminal: isTerminal(output)}
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// showProgress shows a new stage at once, and new details of the same stage at a limited rate.
func (p *progressLine) showProgress(stage, details string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	interval, format := logProgressInterval, "%s... %s\n"
	if p.isTerminal {
		interval, format = terminalProgressInterval, "\r\x1b[K%s... %s"
	}
	if stage != p.stage || time.Since(p.printedAt) >= interval {
		p.stage, p.printedAt = stage, time.Now()
		fmt.Fprintf(p.output, format, stage, details)
	}
}

// eraseLine clears the line for other output. The next update draws the line again.
func (p *progressLine) eraseLine() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTerminal && p.stage != "" {
		p.stage = ""
		fmt.Fprint(p.output, "\r\x1b[K")
	}
}

// formatProgressBar draws the fraction doneCount/totalCount. totalCount is positive.
func formatProgressBar(doneCount, totalCount int64) string {
	const width = 30
	fraction := min(1, float64(doneCount)/float64(totalCount))
	return fmt.Sprintf("[%-*s] %3.0f%%", width, strings.Repeat("=", int(fraction*width)), 100*fraction)
}
