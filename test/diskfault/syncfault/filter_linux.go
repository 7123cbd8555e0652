package syncfault

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// notification is struct seccomp_notif of seccomp_unotify(2).
type notification struct {
	id uint64
	_  [72]byte
}

// notificationResponse is struct seccomp_notif_resp.
type notificationResponse struct {
	id    uint64
	_     [12]byte
	flags uint32
}

func failSyncs() error {
	_, err := installFilter(unix.SECCOMP_RET_ERRNO|uint32(unix.EIO), 0)
	return err
}

// interceptSyncs suspends each later sync until a call of wait, on another goroutine, has returned.
func interceptSyncs(wait func()) error {
	listener, err := installFilter(unix.SECCOMP_RET_USER_NOTIF, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER)
	if err != nil {
		return err
	}
	go func() {
		for {
			var received notification
			switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&received))); errno {
			case 0:
				go func() {
					wait()
					response := notificationResponse{id: received.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
					// It fails if a signal has interrupted the sync, which then restarts.
					_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
				}()
			case unix.EINTR, unix.ENOENT:
			default:
				panic(fmt.Errorf("receive a seccomp notification: %w", errno))
			}
		}
	}()
	return nil
}

// installFilter applies action to the syncs of all threads of the process, present and future.
func installFilter(action uint32, flags uintptr) (listener uintptr, err error) {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 holds the number of the system call.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: action},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// An unprivileged filter requires no_new_privs on the thread that installs it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	flags |= unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return listener, nil
}
