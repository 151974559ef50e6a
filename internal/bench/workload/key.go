package workload

import "strconv"

// Keys are numbered: first the initial devices, then the hot keys, then the
// initially offline devices, and then the devices that churn creates.

// GetHotKey returns the number of the hot key with the given index.
func (w *Workload) GetHotKey(index int) uint32 { return uint32(w.Records + index) }

// IsHotKey reports whether key is the number of a hot key.
func (w *Workload) IsHotKey(key uint32) bool {
	return key >= w.GetHotKey(0) && key < w.GetHotKey(w.HotKeys.Count)
}

// GetOfflineKey returns the number of the initially offline device with the given index.
func (w *Workload) GetOfflineKey(index int) uint32 { return w.GetHotKey(w.HotKeys.Count + index) }

// IsOfflineKey reports whether key is the number of an initially offline device.
func (w *Workload) IsOfflineKey(key uint32) bool {
	return key >= w.GetOfflineKey(0) && key < w.GetOfflineKey(w.OfflineRecords)
}

// FormatKey returns the name in the store of the key with the given number.
func (w *Workload) FormatKey(key uint32) string {
	var buffer [24]byte
	if w.IsHotKey(key) {
		return string(strconv.AppendUint(append(buffer[:0], "hot:"...), uint64(key-w.GetHotKey(0)), 10))
	}
	return string(strconv.AppendUint(append(buffer[:0], "device:"...), uint64(key), 10))
}
