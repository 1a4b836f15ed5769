package jsonapi

// DecodeItem returns the key and the value of an Item document, in which the version is optional.
func DecodeItem(data []byte) (key, value []byte, err error) {
	var document Item
	if err := decodeStrictly(data, &document, nullRejection); err != nil {
		return nil, nil, err
	}
	decoded, err := write{Key: document.Key, Value: document.Value}.convert()
	return decoded.Key, decoded.Value, err
}
