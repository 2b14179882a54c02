package lend

import "golang.org/x/sys/unix"

func socketTraffic(fd uintptr) (bytes, packets int64) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return int64(info.Bytes_sent+info.Bytes_received) + int64(info.Notsent_bytes), int64(info.Segs_in) + int64(info.Segs_out)
}
