package router

// SetMaxUploadTimeout leaves the upload sample of a node as long pauses during large writes do.
func (c *Client) SetMaxUploadTimeout(nodeID NodeID) {
	c.nodes.findNode(nodeID).upload.Store(&uploadSample{byteCount: 1 << 20, timeout: maxUploadTimePerByte << 20})
}
