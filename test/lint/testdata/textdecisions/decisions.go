// Package textdecisions has one decision of each kind on the text of a message.
package textdecisions

import "strings"

type event struct{ Detail, Name string }

func decide(err error, e event) {
	_ = strings.Contains(err.Error(), "timeout")
	_ = e.Detail == "started"
	detail := e.Detail
	_ = strings.HasPrefix(detail, "started")
	switch e.Detail {
	}
	_ = e.Detail == "" || strings.HasPrefix(e.Name, "east")
	// Display only: the prefix repeats the name.
	_ = strings.TrimPrefix(e.Detail, "east: ")
}
