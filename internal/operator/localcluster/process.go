package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	stopTimeout  = 10 * time.Second
	logLineCount = 15
)

// Process supervises one restartable child. Its standard input is a pipe from this process, so a child started with
// --exit-with-stdin ends when this process does, even after SIGKILL. Its methods are safe for concurrent use.
type Process struct {
	Name      string
	Binary    string
	Arguments []string
	// Environment holds NAME=VALUE pairs that the next StartProcess adds to this process's environment.
	Environment []string
	// LogPath receives the child's output, across restarts.
	LogPath string

	mutex   sync.Mutex
	command *exec.Cmd
	exited  chan struct{}
}

// StartProcess starts the child and returns without waiting for it to serve requests.
func (p *Process) StartProcess() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.command != nil && !isClosed(p.exited) {
		return fmt.Errorf("%s is already running with pid %d", p.Name, p.command.Process.Pid)
	}
	log, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(p.Binary, p.Arguments...)
	command.Env = append(os.Environ(), p.Environment...)
	command.Stdout, command.Stderr = log, log
	// A separate process group keeps the terminal's Ctrl-C from reaching the child before its supervisor.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := command.StdinPipe(); err != nil { // command holds the pipe open until Wait returns.
		return err
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	exited := make(chan struct{})
	p.command, p.exited = command, exited
	go func() {
		defer close(exited)
		_ = command.Wait() // GetExitState reports the result.
	}()
	return nil
}

// SendSignal sends signal to the running child.
func (p *Process) SendSignal(signal syscall.Signal) error {
	command, _ := p.getCommand()
	if command == nil {
		return fmt.Errorf("signal %s: %w", p.Name, os.ErrProcessDone)
	}
	if err := command.Process.Signal(signal); err != nil {
		return fmt.Errorf("signal %s: %w", p.Name, err)
	}
	return nil
}

// KillProcess ends the child with SIGKILL and waits for it. It does nothing if the child is not running.
func (p *Process) KillProcess() {
	if command, exited := p.getCommand(); command != nil {
		_ = command.Process.Kill() // The only failure is that the child has exited.
		<-exited
	}
}

// StopProcess ends the child with SIGTERM and waits for it. A child that ignores the signal is killed, and reported.
func (p *Process) StopProcess() error {
	_, exited := p.getCommand()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT} {
		if err := p.SendSignal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	if exited == nil {
		return nil
	}
	select {
	case <-exited:
		return nil
	case <-time.After(stopTimeout):
		p.KillProcess()
		return fmt.Errorf("%s did not stop within %s and was killed; see %s", p.Name, stopTimeout, p.LogPath)
	}
}

// IsRunning reports whether the child was started and has not exited. A paused child is running.
func (p *Process) IsRunning() bool {
	command, exited := p.getCommand()
	return command != nil && !isClosed(exited)
}

// GetPID returns the process id of the running child, or 0.
func (p *Process) GetPID() int {
	if command, exited := p.getCommand(); command != nil && !isClosed(exited) {
		return command.Process.Pid
	}
	return 0
}

// GetExitChannel returns a channel that closes when the most recently started child exits.
func (p *Process) GetExitChannel() <-chan struct{} {
	_, exited := p.getCommand()
	return exited
}

// GetExitState returns the exit status and resource usage of the most recent child, or nil while it runs.
func (p *Process) GetExitState() *os.ProcessState {
	if command, exited := p.getCommand(); command != nil && isClosed(exited) {
		return command.ProcessState
	}
	return nil
}

// ReadLogTail returns the last lines of the child's output, for error messages.
func (p *Process) ReadLogTail() string {
	content, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-logLineCount):], "\n")
}

func (p *Process) getCommand() (*exec.Cmd, chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.command, p.exited
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
