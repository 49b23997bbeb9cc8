package dataservice

// DialPipelines serves the tests that import fakecluster, which imports this package.
var DialPipelines = dialPipelines
