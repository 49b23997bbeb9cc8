package record

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/audit/history"
)

// runWideRead reads about a hundred keys of many ranges, as a batch of point reads, one get or a scan.
func (r *recorder) runWideRead(ctx context.Context, random *rand.Rand, keyIndex int) {
	const maxKeyCount = 200
	switch random.IntN(3) {
	case 0:
		r.getAsyncBatch(r.chooseNode(random), r.chooseRead(random, r.chooseKeys(random, keyIndex, maxKeyCount)...))
	case 1:
		r.getKeys(r.chooseTarget(random), r.chooseRead(random, r.chooseKeys(random, keyIndex, maxKeyCount)...))
	default:
		start := random.IntN(keyIndex)
		r.scanKeys(ctx, random, start, start+1+random.IntN(2*maxKeyCount), maxKeyCount/2+random.IntN(maxKeyCount))
	}
}

func (r *recorder) chooseRead(random *rand.Rand, keys ...string) history.Read {
	read := history.Read{Keys: keys, Route: history.RouteNearest}
	if random.IntN(5) < 2 {
		read.Route = chooseElement(random, history.RouteNearestOnly, history.RouteLeaseholder, history.RouteLocal)
	}
	switch random.IntN(10) {
	case 0, 1, 2:
		read.Mode, read.Staleness = history.ModeStaleness, followerStaleness
	case 3, 4:
		read.Mode, read.TrustsLease = history.ModeStrong, random.IntN(4) == 0
	case 5, 6: // The newest closed timestamp, where a wrong promise shows first.
		read.Mode, read.Staleness = history.ModeMaxStaleness, chooseElement(random, time.Second, 15*time.Second, 15*time.Second)
	case 7:
		read.Mode, read.Bound = history.ModeTimestamp, r.chooseTimestamp(random, -time.Second, 300*time.Millisecond)
	case 8:
		read.Mode, read.Bound = history.ModeTimestamp, r.chooseTimestamp(random, -3*r.config.Retention, 0)
	default:
		read.Mode, read.Bound = history.ModeMinTimestamp, r.chooseTimestamp(random, -2*time.Second, 0)
	}
	return read
}

// scanKeys reads the keys at the indexes [start, end) in pages of limit items. Each page goes to a random target.
func (r *recorder) scanKeys(ctx context.Context, random *rand.Rand, start, end, limit int) {
	r.scanPages(ctx, random, r.chooseRead(random), start, end, limit, r.chooseTarget)
}

// scanPages is scanKeys with the mode and route of read, and with each page's target from chooseTarget.
func (r *recorder) scanPages(ctx context.Context, random *rand.Rand, read history.Read, start, end, limit int, chooseTarget func(*rand.Rand) target) {
	if end = min(end, len(r.keys)-1); start == end {
		return
	}
	read.Limit = limit
	request := scanRequest{first: read, start: r.keys[start], end: r.keys[end]}
	for remainingKeys := r.keys[start:end]; ctx.Err() == nil; sleepFor(ctx, chooseDuration(random, 0, time.Second)) {
		to, startedAt := chooseTarget(random), r.getNow()
		result := r.endpoints[to].scanPage(request)
		coveredCount := len(remainingKeys)
		if result.cursor != "" {
			coveredCount = 0
			if len(result.items) > 0 {
				coveredCount = slices.Index(remainingKeys, result.items[len(result.items)-1].Key) + 1
			}
		}
		read.Keys, remainingKeys = remainingKeys[:coveredCount], remainingKeys[coveredCount:]
		r.recordRead(read, result, to, startedAt)
		if result.cursor == "" {
			return
		}
		if read.Mode != history.ModeCursor {
			read.Mode, read.Bound = history.ModeCursor, result.Timestamp
		}
		request.cursor = result.cursor
	}
}
