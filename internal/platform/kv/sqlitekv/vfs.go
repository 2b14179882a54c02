package sqlitekv

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"tideline.example/driftwood/internal/platform/kv"
)

// A connection is SQLite over some pages and a log. It is the only one to them, so it needs no
// locks, and it never syncs: this package does that, while reads go on.
type connection struct {
	sql        *sqlite3.Conn
	name       string
	statements map[string]*sqlite3.Stmt
	recent     recent

	pages   pages
	log     *logFile // nil for none
	failure error    // the first of the files', which SQLite reduces to a number
}

func connect(pages pages, log *logFile, setUp string) (_ *connection, err error) {
	c := &connection{name: rand.Text(), statements: make(map[string]*sqlite3.Stmt), recent: make(recent), pages: pages, log: log}
	vfs.Register(c.name, c)
	if c.sql, err = sqlite3.Open("file:store?vfs=" + c.name); err == nil {
		_, err = c.sql.Config(sqlite3.DBCONFIG_NO_CKPT_ON_CLOSE, true)
	}
	if err == nil && pages.pageCount() == 0 {
		_, err = c.sql.FileControl("main", sqlite3.FCNTL_RESERVE_BYTES, pageSize-pageRoom)
	}
	if err == nil {
		err = c.sql.Exec("PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY;" + setUp)
	}
	if err = c.explain(err); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *connection) close() {
	for _, statement := range c.statements {
		statement.Close()
	}
	c.sql.Close()
	vfs.Unregister(c.name)
}

// explain gives an error of SQLite's its cause.
func (c *connection) explain(err error) error {
	failure := c.failure
	c.failure = nil
	switch {
	case failure != nil:
		return failure
	case errors.Is(err, sqlite3.CORRUPT), errors.Is(err, sqlite3.NOTADB):
		return kv.Damaged(err)
	}
	return err
}

// query runs a statement, and calls row for each result until it returns false.
func (c *connection) query(sql string, row func(*sqlite3.Stmt) bool, arguments ...any) (err error) {
	s := c.statements[sql]
	if s == nil {
		if s, _, err = c.sql.PrepareFlags(sql, sqlite3.PREPARE_PERSISTENT); err != nil {
			return c.explain(err)
		}
		c.statements[sql] = s
	}
	for i := 0; i < len(arguments) && err == nil; i++ {
		switch value := arguments[i].(type) {
		case int64:
			err = s.BindInt64(i+1, value)
		case checksummed:
			err = s.BindRawText(i+1, value)
		case []byte:
			if value != nil {
				err = s.BindBlob(i+1, value)
			}
		}
	}
	for more := err == nil; more && s.Step(); {
		more = row(s)
	}
	return c.explain(errors.Join(err, s.Err(), s.Reset(), s.ClearBindings()))
}

func (c *connection) run(sql string, arguments ...any) error {
	return c.query(sql, func(*sqlite3.Stmt) bool { return true }, arguments...)
}

// note keeps a file's error for explain.
func (c *connection) note(n int, err error) (int, error) {
	if err == nil {
		return n, nil
	}
	if err != io.EOF {
		c.failure = cmp.Or(c.failure, err)
	}
	return 0, err
}

// Open implements vfs.VFS.
func (c *connection) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	switch {
	case flags&vfs.OPEN_MAIN_DB != 0:
		return &pagesAsFile{c: c}, flags, nil
	case flags&vfs.OPEN_WAL != 0 && c.log != nil:
		return logAsFile{c: c}, flags, nil
	}
	return nil, flags, sqlite3.CANTOPEN // nothing may reach the disk unsealed
}

// Access implements vfs.VFS.
func (c *connection) Access(name string, _ vfs.AccessFlag) (bool, error) {
	return c.log != nil && strings.HasSuffix(name, "-wal"), nil
}

// Delete implements vfs.VFS.
func (*connection) Delete(string, bool) error { return nil }

// FullPathname implements vfs.VFS.
func (*connection) FullPathname(name string) (string, error) { return name, nil }

// unshared is the part of a vfs.File that a lone connection does without.
type unshared struct{}

func (unshared) Close() error                     { return nil }
func (unshared) Sync(vfs.SyncFlag) error          { return nil }
func (unshared) Lock(vfs.LockLevel) error         { return nil }
func (unshared) Unlock(vfs.LockLevel) error       { return nil }
func (unshared) CheckReservedLock() (bool, error) { return false, nil }
func (unshared) SectorSize() int                  { return pageSize }

func (unshared) DeviceCharacteristics() vfs.DeviceCharacteristic {
	return vfs.IOCAP_POWERSAFE_OVERWRITE
}

type pagesAsFile struct {
	unshared
	c *connection
}

func (f *pagesAsFile) ReadAt(p []byte, at int64) (int, error) {
	number := at/pageSize + 1
	if f.c.pages.pageCount() == 0 {
		return 0, io.EOF
	}
	if len(p) == pageSize {
		clear(p[pageRoom:])
		return f.c.note(len(p), f.c.pages.readPage(number, p[:pageRoom]))
	}
	// SQLite peeks at the first page before it opens the log, which may hold the cure for a torn one.
	page := make([]byte, pageSize)
	if f.c.pages.readPage(number, page[:pageRoom]) != nil {
		return 0, io.EOF
	}
	return copy(p, page[at%pageSize:]), nil
}

func (f *pagesAsFile) WriteAt(p []byte, at int64) (int, error) {
	return f.c.note(len(p), f.c.pages.writePage(at/pageSize+1, p[:pageRoom]))
}

func (f *pagesAsFile) Size() (int64, error) { return f.c.pages.pageCount() * pageSize, nil }

func (f *pagesAsFile) Truncate(size int64) error {
	_, err := f.c.note(0, f.c.pages.keepPages(size/pageSize))
	return err
}

type logAsFile struct {
	unshared
	c *connection
}

func (f logAsFile) ReadAt(p []byte, at int64) (int, error) {
	return f.c.note(len(p), f.c.log.readAt(p, at))
}

func (f logAsFile) WriteAt(p []byte, at int64) (int, error) {
	return f.c.note(len(p), f.c.log.writeAt(p, at))
}

func (f logAsFile) Size() (int64, error) { return f.c.log.size, nil }

// Truncate follows a checkpoint, whose caller then trims the file.
func (f logAsFile) Truncate(size int64) error {
	f.c.log.synced = size
	f.c.log.rewind()
	return nil
}
