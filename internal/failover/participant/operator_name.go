package participant

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/puvela/twinkv/internal/failover/failoverpb"
)

// The operator in a fence or a plan is the caller's own statement. A plan must be equal on all nodes and in all runs, so each
// node stores the verified certificates beside it, and adds them to the event for the audit log.

// attributeOperator returns stated, and makes it end with the verified certificate if there is one.
func attributeOperator(stated, certificate string) string {
	if certificate == "" || strings.HasSuffix(stated, failoverpb.FormatOperator("", certificate)) {
		return stated
	}
	return fmt.Sprintf("%q (as stated by certificate %s)", stated, certificate)
}

// getCallerCertificate returns that of the running request.
func (p *Participant) getCallerCertificate() string { return p.queue[0].request.Certificate }

// addCertificates returns the copy of a received proposal that the node stores.
func (p *Participant) addCertificates(received *failoverpb.Proposal) *failoverpb.Proposal {
	proposal := proto.CloneOf(received)
	proposal.Certificate, proposal.FenceCertificate = p.getCallerCertificate(), p.record.FenceCertificate
	return proposal
}
