package recorder

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"time"

	twinkvv1 "github.com/puvela/twinkv/api/twinkv/v1"
	"github.com/puvela/twinkv/client"
)

// startProxy runs "twinkv proxy" on free loopback ports until the recorder closes, and connects to it.
func (r *recorder) startProxy() (grpcProxy, httpProxy store, err error) {
	command := exec.Command(r.options.BinaryPath, "proxy", "--config", r.options.ConfigPath,
		"--grpc-address", "127.0.0.1:0", "--http-address", "127.0.0.1:0")
	// The SIGINT of a terminal must not stop the proxy before the recorder's last request.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	log, err := command.StderrPipe()
	if err != nil {
		return nil, nil, err
	}
	if err := command.Start(); err != nil {
		return nil, nil, fmt.Errorf("start the proxy: %w", err)
	}
	r.closers = append(r.closers, func() {
		// An earlier exit is in the record, as calls without a response.
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	var addresses struct {
		GRPC string `json:"grpc_address"`
		HTTP string `json:"http_address"`
	}
	for lines := bufio.NewScanner(log); addresses.GRPC == ""; {
		if !lines.Scan() || json.Unmarshal(lines.Bytes(), &addresses) != nil {
			return nil, nil, fmt.Errorf("the proxy logged %q, expected its addresses", lines.Text())
		}
	}
	go func() { _, _ = io.Copy(os.Stderr, log) }() // The copy fails when Wait closes the pipe.
	connection, err := r.dialGRPC(addresses.GRPC, client.Options{})
	// The recorder closes an idle connection first, so that no request races with the proxy closing it.
	connectionPool := &http.Transport{MaxIdleConnsPerHost: httpSlotCount, IdleConnTimeout: time.Second}
	r.closers = append(r.closers, connectionPool.CloseIdleConnections)
	return grpcStore{service: twinkvv1.NewKVClient(connection)},
		httpStore{client: &http.Client{Transport: connectionPool}, baseURL: "http://" + addresses.HTTP}, err
}
