package workload

import (
	"math"
	"math/rand/v2"
)

// zipf draws ranks from [0, count) with probability proportional to (rank+1)^-exponent. It uses
// rejection-inversion (Hörmann and Derflinger, 1996), which is exact, needs no table and, unlike
// math/rand's Zipf, accepts exponents of at most 1.
type zipf struct {
	exponent, count float64
	// Inversion draws an area from [firstArea, lastArea].
	firstArea, lastArea float64
	// squeeze is the distance below an integer within which a candidate is always accepted.
	squeeze float64
}

func newZipf(exponent float64, count int) zipf {
	z := zipf{exponent: exponent, count: float64(count)}
	z.firstArea, z.lastArea = z.integrateDensity(1.5)-1, z.integrateDensity(z.count+0.5)
	z.squeeze = 2 - z.invertIntegral(z.integrateDensity(2.5)-math.Pow(2, -exponent))
	return z
}

func (z *zipf) drawRank(random *rand.Rand) int {
	for {
		area := z.firstArea + random.Float64()*(z.lastArea-z.firstArea)
		x := z.invertIntegral(area)
		k := min(max(math.Floor(x+0.5), 1), z.count)
		if k-x <= z.squeeze || area >= z.integrateDensity(k+0.5)-math.Pow(k, -z.exponent) {
			return int(k) - 1
		}
	}
}

// integrateDensity returns the integral of t^-exponent from 1 to x.
func (z *zipf) integrateDensity(x float64) float64 {
	if z.exponent == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

func (z *zipf) invertIntegral(area float64) float64 {
	if z.exponent == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max((1-z.exponent)*area, -1)) / (1 - z.exponent))
}
