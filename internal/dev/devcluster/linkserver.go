package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/puvela/twinkv/internal/config"
	"github.com/puvela/twinkv/internal/dev/link"
)

// linkServer is the control endpoint of the link process.
type linkServer struct {
	cluster  *Cluster
	emulator *link.Emulator

	mutex sync.Mutex // Guards ports.
	ports portReservation
}

// ServeLink is the body of the link process. It runs the emulator and keeps the cluster's ports
// reserved until ctx ends, or until the cluster's owner exits, whereupon it stops the cluster.
func (c *Cluster) ServeLink(ctx context.Context) error {
	server := &linkServer{cluster: c}
	cluster, err := server.loadCluster()
	if err != nil {
		return err
	}
	if server.emulator, err = link.Start(c.manifest.Link, cluster); err != nil {
		return err
	}
	defer server.emulator.Close()
	listener, err := net.Listen("tcp", c.manifest.LinkControlAddress)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", server.serveStatus)
	mux.HandleFunc("PUT /faults", server.serveFaults)
	mux.HandleFunc("POST /reload", server.serveReload)
	httpServer := &http.Server{Handler: http.MaxBytesHandler(mux, 1<<20), ReadTimeout: 10 * time.Second}
	defer httpServer.Close()
	go func() { _ = httpServer.Serve(listener) }()
	return c.stopAfterOwner(ctx)
}

// RestartLink replaces the link process, and keeps the ports of stopped servers reserved meanwhile.
func (c *Cluster) RestartLink(ctx context.Context) error {
	cluster, err := c.LoadConfig()
	if err != nil {
		return err
	}
	var ports portReservation
	defer ports.releasePorts()
	ports.reserveServerAddresses(cluster)
	if err := c.KillProcesses(ctx, LinkName); err != nil {
		return err
	}
	return c.StartProcesses(ctx, LinkName)
}

func (c *Cluster) stopAfterOwner(ctx context.Context) error {
	if _, err := os.Stat(c.getOwnerPath()); errors.Is(err, os.ErrNotExist) {
		<-ctx.Done()
		return nil
	}
	owner, err := openProcess(c.getOwnerPath())
	if err != nil {
		return err
	}
	if owner != nil {
		defer owner.release()
		if err := owner.waitForExit(ctx); err != nil {
			return ignoreErrors(err, context.Canceled)
		}
	}
	return c.Stop()
}

// loadCluster reads the cluster file and reserves the ports in it.
func (s *linkServer) loadCluster() (*config.Cluster, error) {
	cluster, err := s.cluster.LoadConfig()
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ports.reserveServerAddresses(cluster)
	return cluster, nil
}

func (s *linkServer) serveStatus(writer http.ResponseWriter, request *http.Request) {
	secondCount, err := strconv.Atoi(request.URL.Query().Get("seconds"))
	if err != nil && request.URL.Query().Has("seconds") {
		http.Error(writer, fmt.Sprint("seconds: ", err), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(s.emulator.GetStatus(secondCount))
}

func (s *linkServer) serveFaults(writer http.ResponseWriter, request *http.Request) {
	var faults link.Faults
	err := json.NewDecoder(request.Body).Decode(&faults)
	if err == nil {
		err = s.emulator.SetFaults(faults)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

func (s *linkServer) serveReload(writer http.ResponseWriter, _ *http.Request) {
	cluster, err := s.loadCluster()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	s.emulator.SetCluster(cluster)
}
