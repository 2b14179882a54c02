package lend

import "golang.org/x/sys/unix"

func socketTraffic(fd uintptr) (bytes, packets int64) {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return 0, 0
	}
	return int64(info.Txbytes + info.Rxbytes), int64(info.Txpackets + info.Rxpackets)
}
