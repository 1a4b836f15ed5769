package interfaces_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/puvela/twinkv/client"
	"github.com/puvela/twinkv/internal/dev/devcluster"
	"github.com/puvela/twinkv/internal/dev/devtest"
)

type cliDriver struct{ binaryPath, configPath string }

func newCLIDriver(tb testing.TB, cluster *devcluster.Cluster) cliDriver {
	return cliDriver{devtest.GetBinaryPath(tb), cluster.GetClientConfigPath()}
}

var (
	exitCodesByCode = map[client.Code]int{
		client.CodeInvalid: 2, client.CodeLimitExceeded: 2, client.CodeNotFound: 4, client.CodeConditionFailed: 5,
		client.CodeOutOfBounds: 5, client.CodeRecoveryTokenChanged: 5,
	}
	failurePattern   = regexp.MustCompile(`(\w+) \((not-applied|outcome-unknown)`)
	conditionPattern = regexp.MustCompile(`condition index=(\d+) does not hold: current version=(\d+)`)
	additionPattern  = regexp.MustCompile(`write index=(\d+): [^:]*(?:: current value=(-?\d+))?`)
)

func (d cliDriver) runCommand(ctx context.Context, stdin []byte, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, d.binaryPath, append([]string{"--config", d.configPath, "--output", "json"}, arguments...)...)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(stdin), &stderr
	stdout, err := command.Output()
	if err == nil {
		return stdout, nil
	}
	match := failurePattern.FindStringSubmatch(stderr.String())
	if match == nil || command.ProcessState.ExitCode() != cmp.Or(exitCodesByCode[client.Code(match[1])], 1) {
		return nil, fmt.Errorf("unexpected %w with stderr=%q", err, stderr.String())
	}
	failure := &client.Error{Code: client.Code(match[1]), Outcome: client.Outcome(match[2]), Message: stderr.String()}
	if match := conditionPattern.FindStringSubmatch(stderr.String()); match != nil {
		failure.FailedCondition, _ = strconv.Atoi(match[1])
		failure.CurrentVersion, _ = strconv.ParseUint(match[2], 10, 64)
	}
	if match := additionPattern.FindStringSubmatch(stderr.String()); match != nil {
		failure.FailedWrite, _ = strconv.Atoi(match[1])
		failure.CurrentValue, _ = strconv.ParseInt(match[2], 10, 64)
	}
	return stdout, failure
}

func (d cliDriver) Get(ctx context.Context, key []byte) (client.Item, error) {
	document, err := decodeDocument[itemDocument](d.runCommand(ctx, nil, "get", "--", string(key)))
	return document.convert(), err
}

func (d cliDriver) WriteKey(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	write, arguments := transaction.Writes[0], []string{"put", "--value-file", "-"}
	if write.Delete {
		arguments = []string{"delete"}
	}
	for _, condition := range transaction.Conditions {
		if condition.Version == 0 {
			arguments = append(arguments, "--if-absent")
		} else {
			arguments = append(arguments, fmt.Sprint("--if-version=", condition.Version))
		}
	}
	if write.TTL != 0 {
		arguments = append(arguments, "--ttl="+formatTTL(write))
	}
	if transaction.IfRecoveryToken != 0 {
		arguments = append(arguments, fmt.Sprint("--if-recovery-token=", transaction.IfRecoveryToken))
	}
	if transaction.RequestID != nil {
		arguments = append(arguments, "--request-id", string(transaction.RequestID))
	}
	arguments = append(arguments, fmt.Sprint("--require-both-sites=", transaction.RequireBothSites), "--", string(write.Key))
	return decodeWriteResult(d.runCommand(ctx, write.Value, arguments...))
}

func (d cliDriver) Commit(ctx context.Context, transaction *client.Transaction) (client.WriteResult, error) {
	return decodeWriteResult(d.runCommand(ctx, encodeTransaction(transaction), "txn"))
}

func (d cliDriver) RunBatch(ctx context.Context, operations []client.Operation) ([]client.OperationResult, error) {
	stdout, err := d.runCommand(ctx, encodeBatch(operations), "batch")
	if len(stdout) > 0 {
		err = nil // The exit code reports a failed operation, which is also among the results.
	}
	return decodeBatchResult(stdout, err)
}

func (d cliDriver) Scan(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	arguments := []string{
		"scan", "--limit", strconv.Itoa(options.Limit), "--cursor", string(options.Cursor), fmt.Sprint("--unordered=", options.Unordered),
	}
	if len(options.End) > 0 {
		arguments = append(arguments, "--end", string(options.End))
	}
	if len(options.Start) > 0 {
		arguments = append(arguments, "--start", string(options.Start))
	}
	return decodeScanPage(d.runCommand(ctx, nil, append(arguments, "--", string(options.Prefix))...))
}
