package localcluster

// GetPID returns the id of the current run, or 0 if the process is dead.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		return 0
	}
	return p.current.command.Process.Pid
}
