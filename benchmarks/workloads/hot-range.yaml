# Nine tenths of all requests go to 100 adjacent keys.
reads:
  - {name: get_hot, weight: 9, popularity: &hot {scope: span, span_start: 0.5, span_keys: 100, distribution: zipf}}
  - {name: get_other, weight: 1}
writes:
  - {name: put_hot, weight: 9, popularity: *hot}
  - {name: put_other, weight: 1}
