package jsonapi

import "github.com/puvela/twinkv/client"

// DecodeItem returns the put of an Item document, in which the version is optional.
func DecodeItem(data []byte) (client.Write, error) {
	var document Item
	if err := decodeStrictly(data, &document, nullRejection); err != nil {
		return client.Write{}, err
	}
	put, err := write{Key: document.Key, Value: document.Value, TTL: document.TTL}.convert()
	put.ExpiresAt = document.ExpiresAt
	return put, err
}
