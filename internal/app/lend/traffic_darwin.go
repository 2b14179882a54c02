package lend

import "golang.org/x/sys/unix"

func socketTraffic(fd uintptr) traffic {
	info, err := unix.GetsockoptTCPConnectionInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	if err != nil {
		return traffic{}
	}
	return traffic{sent: int64(info.Txbytes), received: int64(info.Rxbytes), packets: int64(info.Txpackets + info.Rxpackets)}
}
