package lend

import "golang.org/x/sys/unix"

func socketTraffic(fd uintptr) traffic {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return traffic{}
	}
	return traffic{
		sent: int64(info.Bytes_sent) + int64(info.Notsent_bytes), received: int64(info.Bytes_received),
		packets: int64(info.Segs_in) + int64(info.Segs_out), early: int64(info.Rcv_ooopack),
	}
}
