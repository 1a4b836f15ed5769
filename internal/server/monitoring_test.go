package server

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestProcessWithoutDataReportsNoKeyAsAbsent(t *testing.T) {
	handler := newMonitoringHandler(prometheus.NewRegistry(), nil, func() bool { return false })
	for path, expectedStatus := range map[string]int{
		"/v1/kv/payment": http.StatusServiceUnavailable, "/v1/kv/a//../../../b": http.StatusServiceUnavailable,
		scanPath: http.StatusServiceUnavailable, "/healthz": http.StatusOK, "/absent": http.StatusNotFound,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expectedStatus, response.Code, path)
	}
}
