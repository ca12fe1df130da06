package protocol

import "strconv"

// CurrentLevel is the protocol level that a client must state in HeaderProtocol. A client without that header would
// ignore a run's coordinate map, partition period, required privacy and objective.
const CurrentLevel = 2

// TrainerLevel is the value of View.ProtocolLevel. An agent of 0.2.0 or 0.3.0 gives no task to a trainer below it, and asks
// for an upgrade. Those trainers would take Plan.LocalDivergence for a set point, and diverge. Their requests cannot be
// told from those of 0.4.0, which state CurrentLevel too.
const TrainerLevel = 3

// CheckLevel refuses a value of HeaderProtocol below CurrentLevel with code.
func CheckLevel(header string, code Code) error {
	if level, err := strconv.Atoi(header); err == nil && level >= CurrentLevel {
		return nil
	}
	return NewRefusal(code, "upgrade the sparsemerge command and Python package on this machine and restart them: "+
		"header %s is %.20q, expected protocol level %d", HeaderProtocol, header, CurrentLevel)
}
