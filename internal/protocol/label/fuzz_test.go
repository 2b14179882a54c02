package label

import (
	"testing"

	"tideline.example/driftwood/internal/protocol/blob"
	"tideline.example/driftwood/internal/protocol/team"
	"tideline.example/driftwood/internal/protocol/wire"
	"tideline.example/driftwood/internal/protocol/wire/wiretest"
)

// Any sender chooses a field's value, and the recipient reads it long after the label.
func FuzzFields(f *testing.F) {
	secret := blob.Secret{Blob: wire.Blob{Size: 5000}}
	for _, field := range []Field{
		Attach([]Attachment{{Name: "a.jpg", Type: "image/jpeg", Preview: []byte("x"), Secret: secret}}), BodyIn(secret),
		Location{Latitude: 33.5, Longitude: 36.2, Accuracy: 12}.Field(), TeamField(TeamNews, team.Ref{ID: team.ID{Name: "north", Founder: "amina"}}),
	} {
		f.Add(wire.Marshal(nil, &Fields{field}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wiretest.RoundTrip(t, data, func() []wire.Layout { return []wire.Layout{new(Fields), new(Report), new(attachments)} })
		var fields Fields
		if wire.Unmarshal(data, &fields) != nil || !fields.WellFormed() {
			return
		}
		if place := fields.Location(); place != nil && place.Check() != nil {
			t.Errorf("the location is %+v", place)
		}
		if fields.Life() < 0 {
			t.Errorf("the life is %v", fields.Life())
		}
		for _, b := range fields.Blobs() {
			if b.Size <= 0 || b.Size > wire.MaxBlob {
				t.Errorf("a blob has %d bytes", b.Size)
			}
		}
		for i := range fields.Attachments() {
			if fields.WithoutKey(i).Attachments()[i].Key != (blob.Key{}) {
				t.Errorf("attachment %d keeps its key", i)
			}
		}
	})
}
