package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"strings"
	"syscall"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/test/independent/record"
)

// feedLine is one line of "twinkv feed" or of GET /v1/feed.
type feedLine struct {
	Writes []struct {
		jsonItem
		Delete bool   `json:"delete"`
		Add    *int64 `json:"add"`
	} `json:"writes"`
	ID        string `json:"id"`
	Cause     string `json:"cause"`
	RequestID string `json:"request_id"`
	IsPartial bool   `json:"partial"`
	StateID   uint64 `json:"state_id"`

	Cursor   string `json:"cursor"`
	Snapshot string `json:"snapshot"`
	// Rollback is a cursor too.
	Rollback string     `json:"rollback"`
	IsReset  bool       `json:"reset"`
	Prefix   string     `json:"prefix"`
	Error    *jsonError `json:"error"`
}

func (l *feedLine) convertChange(isIncluded func(key string) bool) record.FeedChange {
	change := record.FeedChange{ID: l.ID, Cause: l.Cause, RequestID: l.RequestID, IsPartial: l.IsPartial}
	for _, write := range l.Writes {
		if isIncluded(write.Key) {
			change.Writes = append(change.Writes, record.FeedWrite{Key: write.Key, FeedValue: convertFeedValue(write.convertItem()), Delete: write.Delete, Add: write.Add})
		}
	}
	return change
}

// feedTransport is one interface of the feed. The options of readLines have the names of the HTTP parameters.
type feedTransport struct {
	name      string
	readLines func(ctx context.Context, options map[string]string, consume func(*feedLine)) error
}

// chooseFeedTransport returns the CLI, which runs the Go client, half of the time.
func (r *recorder) chooseFeedTransport() feedTransport {
	if rand.IntN(2) == 0 {
		return feedTransport{record.TransportGo, r.runFeedCommand}
	}
	for {
		candidate := r.weightedTransports[rand.IntN(len(r.weightedTransports))]
		if target, isHTTP := candidate.chooseEndpoint("").store.(httpStore); isHTTP {
			return feedTransport{candidate.name, target.requestFeed}
		}
	}
}

// decodeFeedLines returns io.EOF at the end of a complete last line.
func decodeFeedLines(source io.Reader, consume func(*feedLine)) error {
	for decoder := json.NewDecoder(source); ; {
		line := &feedLine{}
		switch err := decoder.Decode(line); {
		case err != nil:
			return err
		case line.Error != nil:
			return line.Error.convertError()
		}
		consume(line)
	}
}

func (s httpStore) requestFeed(ctx context.Context, options map[string]string, consume func(*feedLine)) error {
	query := url.Values{}
	for name, value := range options {
		query.Set(name, value)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.baseURL+"/v1/feed?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		failure := jsonError{Code: client.Code(fmt.Sprint("status_", response.StatusCode))}
		_ = json.NewDecoder(response.Body).Decode(&failure) // The checker rejects the code above.
		return failure.convertError()
	}
	return decodeFeedLines(response.Body, consume)
}

var commandErrorPattern = regexp.MustCompile(`twinkv: (\w+) \(`)

// runFeedCommand sends SIGKILL to the command when ctx ends.
func (r *recorder) runFeedCommand(ctx context.Context, options map[string]string, consume func(*feedLine)) error {
	arguments := []string{"feed", "--config", r.options.ConfigPath}
	for name, value := range options {
		arguments = append(arguments, "--"+strings.ReplaceAll(name, "_", "-")+"="+value)
	}
	var stderr bytes.Buffer
	command := exec.CommandContext(ctx, r.options.BinaryPath, arguments...)
	command.Stderr, command.SysProcAttr = &stderr, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	if err = decodeFeedLines(output, consume); !errors.Is(err, io.EOF) {
		_ = command.Process.Kill() // It may have exited.
	}
	err = errors.Join(err, command.Wait())
	if match := commandErrorPattern.FindSubmatch(stderr.Bytes()); match != nil {
		return &client.Error{Code: client.Code(match[1]), Message: stderr.String()}
	}
	return fmt.Errorf("twinkv feed: %w: %s", err, stderr.Bytes())
}
