# A run of adjacent hot keys, which reads and writes share, moves every five seconds.
reads:
  - {popularity: &moving {scope: span, distribution: zipf, exponent: 1.1, move_every: 5s}}
writes:
  - {popularity: *moving}
