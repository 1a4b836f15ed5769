// Package pbjson prints protobuf messages as the JSON documents of the CLI and the HTTP API.
//
// Unlike protojson, it prints 64-bit integers as numbers. Fields have their snake_case names and appear
// in declaration order, zero values included. An absent message is null and a timestamp is RFC 3339 text.
// An unknown number is null too: one that is optional and absent, or unset in a message whose stale field is set.
package pbjson

import (
	"encoding/json"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Wrap returns a value that encoding/json prints in this package's format.
func Wrap(message proto.Message) json.Marshaler { return document{message: message.ProtoReflect()} }

// WrapList is Wrap for an array of messages.
func WrapList[T proto.Message](messages []T) []json.Marshaler {
	wrapped := make([]json.Marshaler, len(messages))
	for index, message := range messages {
		wrapped[index] = Wrap(message)
	}
	return wrapped
}

type document struct {
	message protoreflect.Message
	// isStale is set inside a message whose stale field is set.
	isStale bool
}

func (d document) isUnknown(field protoreflect.FieldDescriptor) bool {
	if d.message.Has(field) {
		return false
	}
	switch d.message.Get(field).Interface().(type) {
	case uint32, uint64, int32, int64, float64:
		return d.isStale || field.HasOptionalKeyword()
	default:
		return false
	}
}

func (d document) MarshalJSON() ([]byte, error) {
	if !d.message.IsValid() {
		return []byte("null"), nil
	}
	if timestamp, isTimestamp := d.message.Interface().(*timestamppb.Timestamp); isTimestamp {
		return json.Marshal(timestamp.AsTime())
	}
	if message, hasFlag := d.message.Interface().(interface{ GetStale() bool }); hasFlag {
		d.isStale = message.GetStale()
	}
	output := []byte{'{'}
	fields := d.message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		value, err := json.Marshal(d.convertField(field, d.message.Get(field)))
		if err != nil {
			return nil, err
		}
		if index > 0 {
			output = append(output, ',')
		}
		output = append(output, `"`+string(field.Name())+`":`...)
		output = append(output, value...)
	}
	return append(output, '}'), nil
}

func (d document) convertField(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch {
	case d.isUnknown(field):
		return nil
	case field.IsList():
		elements := make([]any, value.List().Len())
		for index := range elements {
			elements[index] = d.convertElement(field, value.List().Get(index))
		}
		return elements
	case field.IsMap():
		elements := make(map[string]any, value.Map().Len())
		value.Map().Range(func(key protoreflect.MapKey, element protoreflect.Value) bool {
			elements[key.String()] = d.convertElement(field.MapValue(), element)
			return true
		})
		return elements
	default:
		return d.convertElement(field, value)
	}
}

func (d document) convertElement(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return document{message: value.Message(), isStale: d.isStale}
	case protoreflect.EnumKind:
		if named := field.Enum().Values().ByNumber(value.Enum()); named != nil {
			return named.Name()
		}
	case protoreflect.BytesKind:
		return append([]byte{}, value.Bytes()...) // A nil slice would print as null.
	default:
	}
	return value.Interface()
}
