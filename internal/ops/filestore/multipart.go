package filestore

import (
	"bytes"
	"context"
	"crypto/md5" //nolint:gosec // The protocol's checksum.
	"crypto/rand"
	"encoding/base64"
	"errors"
	"io"

	"github.com/minio/minio-go/v7"
)

// writerMetadataKey names the random ID by which a writer recognizes the object of its upload.
const writerMetadataKey = "Twinkv-Writer"

// multipartUpload repeats each request by itself, because its content can be read only once.
type multipartUpload struct {
	*bucketDirectory
	key, uploadID, writerID string
	parts                   []minio.CompletePart
}

// uploadInParts stores part and then the content of rest, for which it reuses part.
func (d *bucketDirectory) uploadInParts(name string, part *bytes.Buffer, rest io.Reader) (err error) {
	u := &multipartUpload{bucketDirectory: d, key: d.prefix + name, writerID: rand.Text()}
	if err := repeatRequest(d.context, u.sendStart); err != nil {
		return d.classifyError(name, err)
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(d.context), stallTimeout)
			defer cancel()
			_ = d.client.AbortMultipartUpload(ctx, d.bucket, u.key, u.uploadID) // Otherwise a lifecycle rule of the bucket deletes the parts.
		}
	}()
	for part.Len() > 0 {
		if err := repeatRequest(d.context, func() error { return u.sendPart(part.Bytes()) }); err != nil {
			return d.classifyError(name, err)
		}
		part.Reset()
		if _, err := io.CopyN(part, rest, partSize); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return d.classifyError(name, repeatRequest(d.context, u.sendCompletion))
}

func (u *multipartUpload) sendStart() (err error) {
	options := minio.PutObjectOptions{UserMetadata: map[string]string{writerMetadataKey: u.writerID}}
	u.uploadID, err = u.client.NewMultipartUpload(u.context, u.bucket, u.key, options)
	return err
}

func (u *multipartUpload) sendPart(content []byte) error {
	checksum, number := md5.Sum(content), len(u.parts)+1 //nolint:gosec // The protocol's checksum.
	stored, err := u.client.PutObjectPart(u.context, u.bucket, u.key, u.uploadID, number, bytes.NewReader(content), int64(len(content)),
		minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(checksum[:])})
	if err == nil {
		u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: stored.ETag})
	}
	return err
}

// sendCompletion also succeeds if an earlier attempt, whose response was lost, has ended the upload.
func (u *multipartUpload) sendCompletion() error {
	_, err := u.client.CompleteMultipartUpload(u.context, u.bucket, u.key, u.uploadID, u.parts, minio.PutObjectOptions{})
	if findErrorResponse(err).Code != minio.NoSuchUpload {
		return err
	}
	object, statError := u.client.StatObject(u.context, u.bucket, u.key, minio.StatObjectOptions{})
	if object.UserMetadata[writerMetadataKey] == u.writerID || statError != nil && isTransient(statError) {
		return statError
	}
	return err
}
