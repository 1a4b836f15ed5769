package exportfile

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io"
	"os"
)

// spool holds lines that may still be discarded, which an encrypted export could not take back. Its file has no name, and is
// encrypted with a key that exists only in memory.
type spool struct {
	file *os.File
	size int64
	// The streams start equal. decryption follows encryption through all content, so no part of the key stream is used twice.
	encryption, decryption cipher.Stream
}

func newSpool(directory string) (*spool, error) {
	key, counter := make([]byte, 32), make([]byte, aes.BlockSize)
	_, _ = rand.Read(key) // It never fails.
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, ".spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file, encryption: cipher.NewCTR(block, counter), decryption: cipher.NewCTR(block, counter)}, nil
}

func (s *spool) Write(data []byte) (int, error) {
	size, err := cipher.StreamWriter{S: s.encryption, W: io.NewOffsetWriter(s.file, s.size)}.Write(data)
	s.size += int64(size)
	return size, err
}

// moveTo empties s into destination.
func (s *spool) moveTo(destination io.Writer) error {
	_, err := io.CopyN(destination, cipher.StreamReader{S: s.decryption, R: io.NewSectionReader(s.file, 0, s.size)}, s.size)
	s.size = 0
	return err
}
