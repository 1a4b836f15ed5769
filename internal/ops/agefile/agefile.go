// Package agefile reads and writes files that may be encrypted in the age format. A reader recognizes such a file by its
// first line, and returns only data that it has authenticated. A file whose writer was not closed fails at its end.
package agefile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
	"sync"

	"filippo.io/age"
)

// Suffix ends the name of an encrypted file.
const Suffix = ".age"

const magic = "age-encryption.org/"

// ErrWrongKey reports an encrypted file that none of the identities can read.
var ErrWrongKey = errors.New("the file is encrypted, and needs --decrypt-with FILE with the identity of one of its recipients")

// errEmptyFile refuses what an interrupted writer leaves before its header. A plain file needs no identity.
var errEmptyFile = errors.New("the file is empty, expected an encrypted one for --decrypt-with")

// Recipients are public keys. Without any, a file is not encrypted.
type Recipients []age.Recipient

// ParseRecipient takes the text of one public key. Its error omits the text, which may be a secret key by mistake.
func ParseRecipient(text string) (age.Recipient, error) {
	recipients, err := age.ParseRecipients(strings.NewReader(text))
	if err != nil || len(recipients) != 1 {
		return nil, errors.New("expected one public key of the form age1..., as `age-keygen -y` prints it")
	}
	return recipients[0], nil
}

// NewWriter returns a writer whose Close ends the file, and leaves output open.
func (r Recipients) NewWriter(output io.Writer) (io.WriteCloser, error) {
	if len(r) == 0 {
		return nopCloser{output}, nil
	}
	return age.Encrypt(output, r...)
}

type nopCloser struct{ io.Writer }

func (nopCloser) Close() error { return nil }

// EncryptReader returns the file whose content is plaintext.
func (r Recipients) EncryptReader(plaintext io.Reader) (io.Reader, error) {
	if len(r) == 0 {
		return plaintext, nil
	}
	return age.EncryptReader(plaintext, r...)
}

// Identities are secret keys.
type Identities []age.Identity

// LoadIdentities reads a file that age-keygen has written.
func LoadIdentities(path string) (Identities, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	identities, err := age.ParseIdentities(file)
	if err != nil {
		return nil, errors.New("expected a file with lines of the form AGE-SECRET-KEY-..., as age-keygen writes it")
	}
	return identities, nil
}

// Decrypt returns the content of a file that must be encrypted.
func (i Identities) Decrypt(file io.Reader) (io.Reader, error) {
	if len(i) == 0 {
		return nil, ErrWrongKey
	}
	plaintext, err := age.Decrypt(file, i...)
	return plaintext, classifyError(err)
}

// DecryptAt is Decrypt for random access. It checks the end of the file at once.
func (i Identities) DecryptAt(file io.ReaderAt, size int64) (*io.SectionReader, error) {
	if len(i) == 0 {
		return nil, ErrWrongKey
	}
	plaintext, plaintextSize, err := age.DecryptReaderAt(file, size, i...)
	if err != nil {
		return nil, classifyError(err)
	}
	return io.NewSectionReader(plaintext, 0, plaintextSize), nil
}

func classifyError(err error) error {
	if _, isWrongKey := errors.AsType[*age.NoIdentityMatchError](err); isWrongKey {
		return ErrWrongKey
	}
	return err
}

// NewReader returns the content of any file. It reads nothing before its first Read, because file may be a pipe.
func (i Identities) NewReader(file io.Reader) io.Reader {
	return lazyReader(sync.OnceValues(func() (io.Reader, error) {
		buffered := bufio.NewReader(file)
		if _, err := buffered.Peek(1); len(i) > 0 && errors.Is(err, io.EOF) {
			return nil, errEmptyFile
		}
		if !IsEncrypted(buffered) {
			return buffered, nil
		}
		return i.Decrypt(buffered)
	}))
}

// IsEncrypted consumes nothing of file.
func IsEncrypted(file *bufio.Reader) bool {
	for size := 1; size <= len(magic); size++ { // A shorter line of a plain file must not wait for further input.
		if start, _ := file.Peek(size); string(start) != magic[:size] {
			return false
		}
	}
	return true
}

type lazyReader func() (io.Reader, error)

func (open lazyReader) Read(buffer []byte) (int, error) {
	reader, err := open()
	if err != nil {
		return 0, err
	}
	return reader.Read(buffer)
}

// OpenSection is NewReader for a regular file, from offset on.
func (i Identities) OpenSection(file *os.File, offset int64) (*io.SectionReader, error) {
	start := make([]byte, len(magic))
	if size, err := file.ReadAt(start, offset); len(i) > 0 && size == 0 && errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", file.Name(), errEmptyFile)
	} else if err != nil || string(start) != magic {
		return io.NewSectionReader(file, offset, math.MaxInt64-offset), nil //nolint:nilerr // The first read repeats the error.
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := info.Size() - offset
	content, err := i.DecryptAt(io.NewSectionReader(file, offset, size), size)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return content, nil
}
