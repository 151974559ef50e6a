package credentials

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// K1773. A test cannot observe an fsync, but only that needs the parent opened after the directory's creation.
func TestCreateOpensParentToSyncNewDirectory(t *testing.T) {
	parent := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, parent, unix.IN_CREATE|unix.IN_OPEN)
	require.NoError(t, err)

	_, err = Create(filepath.Join(parent, "credentials"))
	require.NoError(t, err)

	events := make([]byte, 64<<10)
	size, err := unix.Read(watcher, events)
	require.NoError(t, err)
	var isCreated, isOpenedAfterwards bool
	for events = events[:size]; len(events) > 0; {
		var event struct{ Watch, Mask, Cookie, NameBytes uint32 }
		headerBytes, err := binary.Decode(events, binary.NativeEndian, &event)
		require.NoError(t, err)
		isOpenedAfterwards = isOpenedAfterwards || isCreated && event.NameBytes == 0
		isCreated, events = isCreated || event.Mask&unix.IN_CREATE != 0, events[headerBytes+int(event.NameBytes):]
	}
	require.True(t, isOpenedAfterwards)
}
