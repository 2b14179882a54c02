package world

// Take implements host.Store.
func (s *Store) Take(bytes int64) bool { return s.Room()-int64(s.Unsynced()) >= bytes }
