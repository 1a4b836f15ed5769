// Package bulk imports keys from JSON Lines, each of which is a jsonapi.Item.
package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/puvela/twinkv/internal/core/command"
	"github.com/puvela/twinkv/internal/server/jsonapi"
)

// ErrInvalidInput is in the chain of every error that the input causes.
var ErrInvalidInput = errors.New("invalid input")

// ScanHeader is the first line of `twinkv scan -o json`, and ScanFooter starts its last line.
const (
	ScanHeader = `{"items": [`
	ScanFooter = `], "cursor": `
)

// Line is one item of the input. Number starts at 1.
type Line struct {
	Number     int
	Key, Value []byte
	// ExpiresAt and TTL are those of a client.Write.
	ExpiresAt time.Time
	TTL       time.Duration
}

// VisitLines calls visit for each item of input, and stops at the first error. It skips blank lines and byte order
// marks. It also accepts the JSON of a scan, which has one item per line.
func VisitLines(input io.Reader, visit func(Line) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, 64<<10), jsonapi.MaxDocumentSize)
	number, isInScan := 1, false
	describeError := func(cause error) error { return fmt.Errorf("%w: line %d: %w", ErrInvalidInput, number, cause) }
	for ; scanner.Scan(); number++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
		switch {
		case len(text) == 0:
		case !isInScan && string(text) == ScanHeader, isInScan && bytes.HasPrefix(text, []byte(ScanFooter)):
			isInScan = !isInScan
		default:
			if isInScan {
				text = bytes.TrimSuffix(text, []byte(","))
			}
			line, err := parseLine(number, text)
			if err != nil {
				return describeError(err)
			}
			if err := visit(line); err != nil {
				return err
			}
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return describeError(fmt.Errorf("its size exceeds %d", jsonapi.MaxDocumentSize))
	case err != nil:
		return describeError(err)
	case isInScan:
		return describeError(errors.New("the output of a scan ends before its cursor"))
	default:
		return nil
	}
}

func parseLine(number int, text []byte) (Line, error) {
	put, err := jsonapi.DecodeItem(text)
	if err == nil {
		write := command.Write{Key: put.Key, Value: put.Value, Expiry: command.MakeExpiry(put.TTL, put.ExpiresAt)}
		_, err = command.ValidateTransaction(&command.Command{Writes: []command.Write{write}}, 1)
	}
	return Line{Number: number, Key: put.Key, Value: put.Value, ExpiresAt: put.ExpiresAt, TTL: put.TTL}, err
}
