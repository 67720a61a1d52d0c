package scenario

const (
	// maxMessagesPerMinute is a lossy message with each frame of a display.
	maxMessagesPerMinute = 3600
	// maxMessageBytes leaves space for a recipient in a lossy message.
	maxMessageBytes     = 1500
	defaultMessageBytes = 60
)

// Messages describe what each participant of a group sends. It has the fields of chat.Settings.
type Messages struct {
	DurablePerMinute, LossyPerMinute, AttributeChangesPerMinute, GroupChangesPerMinute float64
	PrivateShare                                                                       float64
	DataBytes                                                                          int
}

func (m *Messages) parse(v value) {
	m.DataBytes = defaultMessageBytes
	v.parseFields(
		optional("durable_per_minute", func(v value) { m.DurablePerMinute = v.parseNumber(0, maxMessagesPerMinute) }),
		optional("lossy_per_minute", func(v value) { m.LossyPerMinute = v.parseNumber(0, maxMessagesPerMinute) }),
		optional("attribute_changes_per_minute", func(v value) { m.AttributeChangesPerMinute = v.parseNumber(0, maxMessagesPerMinute) }),
		optional("group_changes_per_minute", func(v value) { m.GroupChangesPerMinute = v.parseNumber(0, maxMessagesPerMinute) }),
		optional("private", func(v value) { m.PrivateShare = v.parseFraction() }),
		optional("bytes", func(v value) { m.DataBytes = v.parseInteger(1, maxMessageBytes) }),
	)
}
