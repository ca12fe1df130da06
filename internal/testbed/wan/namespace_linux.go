package wan

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	deviceName    = "wan0"
	namespacePath = "/proc/thread-self/ns/net"
	// deviceQueueLength packets can wait for this process to read them.
	deviceQueueLength = 30_000
)

var isPrivateNamespace bool

// EnterPrivateNamespace returns if no interface of the process's network namespace is up. Otherwise it executes the program
// again, with the same arguments and process id, in a new namespace. Call it before anything with a side effect.
func EnterPrivateNamespace() error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if isPrivateNamespace = isPrivateNamespace || !slices.ContainsFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }); isPrivateNamespace {
		return os.Setenv("NO_PROXY", "*") // The namespace has no route to a proxy.
	}
	executable, err := os.Executable()
	_, ipError := exec.LookPath("ip")
	_, nsenterError := exec.LookPath("nsenter")
	if err = errors.Join(err, ipError, nsenterError, unix.Access("/dev/net/tun", unix.R_OK|unix.W_OK)); err == nil {
		_, err = createNamespace(func() error { return unix.Exec(executable, os.Args, os.Environ()) })
	}
	return fmt.Errorf("an emulated network needs root, /dev/net/tun and the programs ip and nsenter: %w", err)
}

// createNamespace calls configure on a thread in a new network namespace, which lasts until the result is closed.
func createNamespace(configure func() error) (namespace *os.File, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(namespacePath)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	if namespace, err = os.Open(namespacePath); err == nil {
		err = configure()
	}
	return namespace, errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}

// createDevice returns the queues of a new TUN device, which has address and the default route of the thread's namespace.
// It also runs extraCommand with ip. The caller must close the queues, also after an error.
func createDevice(address netip.Addr, mtu, queueCount int, extraCommand string) (queues []*os.File, err error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_MULTI_QUEUE)
	for range queueCount {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err != nil {
			return queues, fmt.Errorf("open /dev/net/tun: %w", err)
		}
		err = errors.Join(unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request), unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4))
		if queues = append(queues, os.NewFile(uintptr(descriptor), deviceName)); err != nil {
			return queues, fmt.Errorf("create a TUN device: %w", err)
		}
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\naddress add %[1]s/32 dev %[2]s\nlink set %[2]s txqueuelen %[3]d mtu %[5]d up\nroute add default dev %[2]s src %[1]s\n%[4]s\n",
		address, deviceName, deviceQueueLength, extraCommand, mtu))
	if output, err := command.CombinedOutput(); err != nil {
		return queues, fmt.Errorf("configure the TUN device with ip: %w: %s", err, output)
	}
	return queues, nil
}
