package poller

import (
	"cmp"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// endEvents follow the last input.
	endEvents    = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	socketEvents = unix.EPOLLIN | unix.EPOLLOUT | endEvents | unix.EPOLLET
)

// Socket is a TCP connection. Until Attach it is an ordinary one, so a handshake does not depend on the event loop.
// Afterwards only the function of RunReader may read it, and writes never block.
type Socket struct {
	// Conn is original. Attach closes it, which leaves its addresses valid.
	net.Conn
	original   *net.TCPConn
	poller     *Poller
	descriptor descriptor
	// isAttached changes before any concurrent read or write.
	isAttached bool
	reader     socketReader
	writer     socketWriter

	// membershipMutex orders Attach, SetDeferred and Close, and guards isDeferred.
	membershipMutex sync.Mutex
	isDeferred      bool
}

// NewSocket takes ownership of conn.
func (p *Poller) NewSocket(conn *net.TCPConn) *Socket {
	s := &Socket{Conn: conn, original: conn, poller: p}
	s.reader.detached, s.writer.writable = make(chan struct{}, 1), make(chan struct{}, 1)
	return s
}

// Attach moves the connection from Go's poller to the event loop. The caller must close it after an error too.
func (s *Socket) Attach() error {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	raw, err := s.original.SyscallConn()
	if err != nil {
		return err
	}
	// Closing a descriptor is the only way to remove it from Go's poller.
	controlErr := raw.Control(func(fd uintptr) { err = s.descriptor.adopt(duplicateDescriptor(fd)) })
	if err := cmp.Or(controlErr, err, s.original.Close()); err != nil {
		return err
	}
	s.isAttached = true
	s.poller.setSocket(s.descriptor.number, s)
	return s.poller.promptSet.controlSet(unix.EPOLL_CTL_ADD, s.descriptor.number, socketEvents)
}

// SetDeferred selects whether input waits for the loop, instead of waking it. See Poller.ReadSockets.
func (s *Socket) SetDeferred(isDeferred bool) error {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	if isDeferred == s.isDeferred {
		return nil
	}
	source, target, countChange := &s.poller.promptSet, &s.poller.deferredSet, int32(1)
	if !isDeferred {
		source, target, countChange = target, source, -1
	}
	return s.descriptor.use(func(fd int) error {
		s.isDeferred = isDeferred
		s.poller.deferredCount.Add(countChange)
		defer s.poller.Wake() // The loop may have had no reason to poll the deferred sockets.
		return cmp.Or(source.controlSet(unix.EPOLL_CTL_DEL, fd, 0), target.controlSet(unix.EPOLL_CTL_ADD, fd, socketEvents))
	})
}

// ScheduleFlush makes the running iteration of the loop end with flush, which must not block. It returns false if no
// iteration is running, or if that has maxInlineCount flushes.
func (s *Socket) ScheduleFlush(flush func()) (isScheduled bool) {
	p := s.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isScheduled = p.isIterating && len(p.flushes) < maxInlineCount; isScheduled {
		p.flushes = append(p.flushes, flush)
	}
	return isScheduled
}

func (s *Socket) handleEvents(events uint32, isInline bool) {
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		s.writer.notifyWritable()
	}
	if events&endEvents != 0 {
		s.reader.hasEnded.Store(true)
	}
	if events&(unix.EPOLLIN|endEvents) != 0 {
		s.reader.notifyFromLoop(isInline)
	}
}

// GetTCPInfo returns the kernel's state of an attached connection.
func (s *Socket) GetTCPInfo() (info *unix.TCPInfo, err error) {
	err = s.descriptor.use(func(fd int) error {
		info = &unix.TCPInfo{}
		size := uint32(unix.SizeofTCPInfo)
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(info)), uintptr(unsafe.Pointer(&size)), 0)
		return convertErrno("getsockopt", errno)
	})
	return info, err
}

// Reset closes an attached connection, and discards the bytes that the other end has not acknowledged.
func (s *Socket) Reset() {
	// It fails only on a closed connection.
	_ = s.descriptor.use(func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	_ = s.Close()
}

// Close interrupts the reader, and drops the backlog. It is safe on any goroutine, and may be repeated.
func (s *Socket) Close() error {
	s.membershipMutex.Lock()
	defer s.membershipMutex.Unlock()
	_ = s.original.Close()
	_ = s.descriptor.use(func(fd int) error {
		s.poller.setSocket(fd, nil)
		if s.isDeferred {
			s.poller.deferredCount.Add(-1)
		}
		return nil
	})
	s.descriptor.close()
	s.reader.interruptWait()
	s.writer.notifyWritable()
	return nil
}
