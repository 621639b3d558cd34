package archive

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/record"
)

func transcriptName(digest record.TranscriptDigest) string {
	return "transcripts/" + digest.String()[:2] + "/" + digest.String()
}

// PutTranscript stores an encoded one.
func (a *Archive) PutTranscript(ctx context.Context, digest record.TranscriptDigest, encoded []byte) error {
	return a.putBytes(ctx, transcriptName(digest), encoded)
}

// Transcript returns what is stored under a digest, which the caller must check.
func (a *Archive) Transcript(ctx context.Context, digest record.TranscriptDigest) ([]byte, error) {
	return a.get(ctx, transcriptName(digest), 0, record.MaxTranscript)
}
