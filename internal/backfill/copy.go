package backfill

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ledgerline/internal/disk"
	"ledgerline/internal/fault"
	"ledgerline/internal/spool"
	"ledgerline/internal/transport"
	"ledgerline/internal/wire"
)

// chunkBytes is how much of a file goes in one frame: well under a slice's work.
const chunkBytes = 128 << 10

// A copyRequest is followed by a series of chunks for each file. The answer is
// an empty series, once the replica has ingested them.
type copyRequest struct {
	Piece    piece
	Files    int
	FullPace bool
}

func (r *copyRequest) Wire(c *wire.Codec) {
	r.Piece.Wire(c)
	wire.Int(c, &r.Files)
	c.Bool(&r.FullPace)
}

// copyTo returns nil once a replica has ingested the files. It leaves them in
// place, and may run beside other calls.
func (w *worker) copyTo(ctx context.Context, node transport.NodeID, p piece, files []string) error {
	if node == w.Transport.Self() {
		return spool.Explain(w.job.service.ingestLinks(ctx, p, files))
	}
	conn, err := copyStream.Open(ctx, w.Transport, node)
	if err != nil {
		return err
	}
	defer conn.Close()
	out := pipe{conn: conn}
	if err := out.send(&copyRequest{Piece: p, Files: len(files), FullPace: w.job.fullPace.Load()}); err != nil {
		return err
	}
	for _, path := range files {
		if err := sendFile(&out, path); err != nil {
			return err
		}
	}
	return out.receiveSeries(func([]byte) error { return wire.ErrMalformed })
}

// sendFile is not paced: the receiver is, and the stream pushes back.
func sendFile(p *pipe, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, chunkBytes)
	for {
		n, err := file.Read(buffer)
		if err == io.EOF {
			return p.endSeries()
		} else if err != nil {
			return err
		}
		if err := p.send(&chunk{Data: buffer[:n]}); err != nil {
			return err
		}
	}
}

// ingestLinks ingests hard links to the files, because an ingest consumes the
// names that it is given.
func (s *Service) ingestLinks(ctx context.Context, p piece, files []string) error {
	return s.ingest(ctx, p, len(files), func(i int, path string) error { return os.Link(files[i], path) })
}

// ingest adds to this node's replica the files that create makes.
func (s *Service) ingest(ctx context.Context, p piece, files int, create func(i int, path string) error) error {
	dir, err := os.MkdirTemp(s.config.Dir, "ingest-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	var paths []string
	for i := range files {
		paths = append(paths, filePath(dir, i))
		if err := create(i, paths[i]); err != nil {
			return err
		}
	}
	fault.Reach("backfill.ingest")
	return s.config.Shards.Ingest(ctx, p.Shard, p.Index, p.Snapshot, pieceNumber, paths)
}

func (s *Service) handleCopy(ctx context.Context, _ transport.NodeID, conn net.Conn) {
	in := pipe{conn: conn}
	var request copyRequest
	err := in.receive(&request)
	if err == nil {
		err = s.ingest(ctx, request.Piece, request.Files, func(_ int, path string) error {
			return s.receiveFile(&in, path, request.FullPace)
		})
	}
	if err == nil {
		err = in.endSeries()
	}
	in.fail(err)
}

// receiveFile writes a series to a file, and syncs it as it goes.
func (s *Service) receiveFile(p *pipe, path string, fullPace bool) error {
	file, err := disk.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: spool.WritebackBytes})
	pacer := s.governor.NewWorker()
	err = p.receiveSeries(func(data []byte) error {
		if fault.On("backfill.disk-full") {
			return syscall.ENOSPC
		}
		pacer.Yield(fullPace)
		_, err := file.Write(data)
		return err
	})
	if err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
