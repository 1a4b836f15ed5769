package env

// SubmitFallible runs work on queue. On the Machine's thread it then calls fail with the error of work, or else finish.
func SubmitFallible(environment Environment, queue Queue, work func() error, finish func(), fail func(error)) {
	var err error
	SubmitFunc(environment, queue, func() { err = work() }, func() {
		if err != nil {
			fail(err)
			return
		}
		finish()
	})
}
