package main

import (
	"context"
	"log/slog"
	"strings"
)

// maxLoggedBytes bounds each value in the log. It leaves room for a stack, while an error may quote megabytes of a client's data.
const maxLoggedBytes = 16 << 10

// A clippingHandler shortens the long values of records.
type clippingHandler struct{ slog.Handler }

func (h clippingHandler) Handle(ctx context.Context, record slog.Record) error {
	clipped := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	record.Attrs(func(attr slog.Attr) bool {
		if kind := attr.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
			if text := attr.Value.String(); len(text) > maxLoggedBytes {
				attr.Value = slog.StringValue(strings.ToValidUTF8(text[:maxLoggedBytes], "") + "...")
			}
		}
		clipped.AddAttrs(attr)
		return true
	})
	return h.Handler.Handle(ctx, clipped)
}
