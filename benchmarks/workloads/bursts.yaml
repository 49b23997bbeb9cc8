# The default workload, at ten times its rate for one second in every ten.
burst: {period: 10s, duration: 1s, factor: 10}
