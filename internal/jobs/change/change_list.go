package change

import (
	"encoding/json"

	"github.com/minio/minlz"

	"ledgerline/internal/schema/catalog"
)

// A changeList is stored compressed if it is long. Definitions repeat themselves, and a first migration may have hundreds.
type changeList []catalog.Change

// MarshalJSON implements json.Marshaler.
func (l changeList) MarshalJSON() ([]byte, error) {
	const short = 16 << 10
	plain, err := json.Marshal([]catalog.Change(l))
	if err != nil || len(plain) <= short || len(plain) > minlz.MaxBlockSize {
		return plain, err
	}
	compressed, err := minlz.Encode(nil, plain, minlz.LevelFastest)
	if err != nil || 2*len(compressed) > len(plain) {
		return plain, err
	}
	return json.Marshal(compressed)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *changeList) UnmarshalJSON(data []byte) (err error) {
	var compressed []byte
	if data[0] == '"' && json.Unmarshal(data, &compressed) == nil {
		if data, err = minlz.Decode(nil, compressed); err != nil {
			return err
		}
	}
	return json.Unmarshal(data, (*[]catalog.Change)(l))
}
