package mutation

// resumeMutations let an overload delay the resumes of a rejoined node (B2, B3).
var resumeMutations = []mutation{
	{
		"B2 a resume waits behind new acquires", "ownership.TestHandlesResumeWhileOtherWindowsAreFull",
		forceFalse("protocol/ownership/origin.go", "o.queue[0].request.resumed != nil"),
	},
	{
		"B2 the sweep waits behind writes", "ownership.TestHandlesResumeWhileOtherWindowsAreFull",
		skipStatement("protocol/ownership/resume.go", "l.endSweepCall(o)"),
	},
	{
		"B2 the windows of resumes narrow", "ownership.TestSlowResumesKeepTheirWindows",
		forceFalse("protocol/ownership/window.go", "w.isFixed"),
	},
	{
		"B3 a resume has the timeout of a request", "ownership.TestResumeOutlastsTheCallThatBeganIt",
		replaceText("protocol/ownership/resume.go", "max(h.deadline-l.now.Monotonic, l.config.RequestTimeout)", "0"),
	},
}
