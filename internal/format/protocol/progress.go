package protocol

import "time"

const (
	// AdaptiveHeartbeat is the value of HeaderHeartbeat with which a client accepts HeaderHeartbeatSeconds.
	AdaptiveHeartbeat = "2"
	// HeaderHeartbeatSeconds is, in a heartbeat of a busy server, the time until the next one.
	HeaderHeartbeatSeconds = "Sparsemerge-Heartbeat-Seconds"
)

// Headers of a resumable upload, which must also request heartbeats.
const (
	// HeaderUpload is a random identifier that all attempts of the upload share.
	HeaderUpload = "Sparsemerge-Upload"
	// HeaderUploadOffset is, in a heartbeat, the number of bytes received. In a request it is the offset at which the body starts.
	HeaderUploadOffset = "Sparsemerge-Upload-Offset"
	// HeaderUpdateDigest is the SHA-256 of the update in a request. Its client may stop after the update's header, until a
	// heartbeat lacks HeaderUploadHold. A server that has the update, or has saved it, answers without the rest.
	HeaderUpdateDigest = "Sparsemerge-Update-Digest"
	HeaderUploadHold   = "Sparsemerge-Upload-Hold"
)

// CanceledUploadOffset is the value of HeaderUploadOffset with which a client ends its interrupted upload.
const CanceledUploadOffset = -1

// GetResumeTimeout returns how long an interrupted upload stays resumable. It grows with uploadDuration, which a restart would lose.
// The operator's files get the maximum, because they can be gigabytes, and no round waits for them.
func GetResumeTimeout(uploadDuration time.Duration, isOperator bool) time.Duration {
	const maximumTimeout = 5 * time.Minute
	if isOperator {
		return maximumTimeout
	}
	return min(max(2*uploadDuration, 5*time.Second), maximumTimeout)
}
