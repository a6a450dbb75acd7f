package workload

import (
	"context"
	"errors"
	"time"

	"ledgerline/internal/tools/workload/floor"
)

// floorTraffic sends the mix to the floor in place of the database.
func (c *coordinator) floorTraffic(ctx context.Context) error {
	c.toFloor, c.result.Server = true, "The floor"
	return c.traffic(ctx)
}

func (s *sender) sendToFloor(statements []floor.Statement) (err error) {
	if s.floorAddress == "" {
		return errors.New("the client was started without --floor")
	}
	if s.floor == nil {
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		if s.floor, err = floor.Dial(ctx, s.floorAddress); err != nil {
			return err
		}
	}
	_ = s.floor.SetDeadline(time.Now().Add(requestTimeout))
	if err = s.floor.Execute(statements...); err != nil {
		s.close()
	}
	return err
}
