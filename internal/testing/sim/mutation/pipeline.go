package mutation

// pipelineMutations removes what makes a call on a gRPC pipeline as safe as a unary one.
var pipelineMutations = []Mutation{
	newMutation("A reader writes through a pipeline", inPackage("server", "TestRolesOverTLS"),
		newEdit("server/dataservice/pipeline_calls.go", "c.authorize(ctx, c.operation.method)", `c.authorize(ctx, "/tidemark.v1.KV/Get")`)),
	newMutation("A pipeline starts the write of a caller that has gone", inPackage("server", "TestPipelineStartsNoWriteOfACallerThatHasGone"),
		newEdit("server/dataservice/write_admission.go", "inlinegrpc.IsCanceled(bounded)", "inlinegrpc.GetCall(bounded) == nil")),
	newMutation("A write's timeout omits its wait behind unread replies", inPackage("server", "TestWriteTimeoutCoversTheWaitBehindUnreadReplies"),
		newEdit("server/dataservice/pipeline.go", "p.admission.GetReceiveTime()", "time.Now()")),
	newMutation("A shutdown fails the last calls of a pipeline", inPackage("server", "TestShutdownDrainsPipelines"),
		newEdit("server/shutdown.go", "front.FinishRequests(ctx)", "r.data.Shutdown(ctx); front.FinishRequests(ctx)")),
}
