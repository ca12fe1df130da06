package bench

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"sparsemerge/internal/operator/localcluster"
	"sparsemerge/internal/testbed/wan"
)

// tmpfsMagic is TMPFS_MAGIC of linux/magic.h.
const tmpfsMagic = 0x01021994

// MachineReport tells whether the machine of the benchmark has limited the results. The means are over the rounds.
type MachineReport struct {
	CoreCount int `json:"core_count"`
	// BusyCoreCount includes other processes, and cores that the benchmark may not use. It is 0 except on Linux.
	BusyCoreCount float64 `json:"busy_core_count"`
	// GeneratorCoreCount is the CPU use of this process: the members, the checks and the emulated network.
	GeneratorCoreCount float64 `json:"generator_core_count"`
	// IsDiskInMemory means that the work directory is a tmpfs, on which an fsync takes no time.
	IsDiskInMemory bool            `json:"is_disk_in_memory"`
	Network        *wan.Statistics `json:"emulated_network,omitempty"`
}

func (r MachineReport) String() string {
	text := fmt.Sprintf("%.1f cores busy, %d available, %.1f for the generator", r.BusyCoreCount, r.CoreCount, r.GeneratorCoreCount)
	if r.Network != nil {
		text += fmt.Sprintf("; packets of %d bytes, %.1f ms late", r.Network.MTU, 1000*r.Network.LatenessMeanSeconds)
	}
	if r.IsDiskInMemory {
		text += "; work directory in memory, so fsync is free"
	}
	return text
}

// machineUsage holds CPU seconds.
type machineUsage struct{ total, own float64 }

func readMachineUsage() (usage machineUsage) {
	var own syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &own) // own stays 0 on failure.
	usage.own = time.Duration(own.Utime.Nano() + own.Stime.Nano()).Seconds()
	if system, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := system.Stat() // statistics is zero on failure.
		cpu := statistics.CPUTotal
		usage.total = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	return usage
}

func buildMachineReport(options Options, start machineUsage, wallSeconds float64) MachineReport {
	end := readMachineUsage()
	report := MachineReport{CoreCount: runtime.NumCPU(), BusyCoreCount: (end.total - start.total) / wallSeconds, GeneratorCoreCount: (end.own - start.own) / wallSeconds}
	var fileSystem syscall.Statfs_t
	report.IsDiskInMemory = options.ClusterDirectory == "" && syscall.Statfs(options.Directory, &fileSystem) == nil && fileSystem.Type == tmpfsMagic
	if options.Network != nil {
		report.Network = new(options.Network.GetStatistics())
	}
	return report
}

// pinNodes gives each node coreCount of the cores that this process may use, unless coreCount is 0.
func pinNodes(nodes []*localcluster.Node, coreCount int) error {
	if coreCount <= 0 {
		return nil
	}
	process, err := procfs.Self()
	if err != nil {
		return fmt.Errorf("pinning servers to cores needs Linux: %w", err)
	}
	status, err := process.NewStatus()
	if err != nil {
		return err
	}
	if coreCount*len(nodes) > len(status.CpusAllowedList) {
		return fmt.Errorf("%d servers with %d cores each need more than this machine's %d cores", len(nodes), coreCount, len(status.CpusAllowedList))
	}
	for index, node := range nodes {
		var cores []string
		for _, core := range status.CpusAllowedList[index*coreCount:][:coreCount] {
			cores = append(cores, strconv.FormatUint(core, 10))
		}
		node.Binary, node.Arguments = "taskset", append([]string{"--cpu-list", strings.Join(cores, ","), node.Binary}, node.Arguments...)
	}
	return nil
}
