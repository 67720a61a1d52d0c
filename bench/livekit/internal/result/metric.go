package result

// Metric is the JSON key of one measured value.
type Metric string

// Metrics of a steady state.
const (
	PacketsPerCPUSecond      Metric = "packets_per_cpu_second"
	PacketsPerTotalCPUSecond Metric = "packets_per_cpu_second_with_store"
	TotalMiB                 Metric = "mib_with_store"
	LossPercent              Metric = "loss_percent"
	DelayP50                 Metric = "delay_p50_ms"
	DelayP99                 Metric = "delay_p99_ms"
	MiBPerParticipant        Metric = "mib_per_participant"
	PacketsPerSecond         Metric = "packets_per_second"
	ServerCores              Metric = "server_cores"
	StoreCores               Metric = "store_cores"
	ClientCores              Metric = "client_cores"
)

// Metrics of a crash.
const (
	RestoreP50  Metric = "restore_p50_ms"
	RestoreP99  Metric = "restore_p99_ms"
	RestoreMax  Metric = "restore_max_ms"
	LeftEvents  Metric = "left_events"
	Unrecovered Metric = "unrecovered_participants"
)

// ranking tells which values of a metric are better.
type ranking int

const (
	// unranked metrics describe the conditions of a run and get no ratio.
	unranked ranking = iota
	higherIsBetter
	lowerIsBetter
)

// row describes one row of a table.
type row struct {
	metric       Metric
	title        string
	decimalCount int
	ranking      ranking
}

var rows = []row{
	{PacketsPerCPUSecond, "Packets per CPU-second", 0, higherIsBetter},
	{PacketsPerTotalCPUSecond, "The same, with the store", 0, higherIsBetter},
	{LossPercent, "Loss, %", 4, lowerIsBetter},
	{DelayP50, "Delay p50, ms", 2, lowerIsBetter},
	{DelayP99, "Delay p99, ms", 2, lowerIsBetter},
	{MiBPerParticipant, "MiB per participant", 2, lowerIsBetter},
	{TotalMiB, "MiB, with the store", 0, lowerIsBetter},
	{PacketsPerSecond, "Packets delivered per second", 0, unranked},
	{ServerCores, "Server CPU, cores", 2, unranked},
	{StoreCores, "Store CPU, cores", 2, unranked},
	{ClientCores, "Load generator CPU, cores", 2, unranked},
	{RestoreP50, "Restore p50, ms", 0, lowerIsBetter},
	{RestoreP99, "Restore p99, ms", 0, lowerIsBetter},
	{RestoreMax, "Restore max, ms", 0, lowerIsBetter},
	{LeftEvents, "`left` events", 0, lowerIsBetter},
	{Unrecovered, "Participants not restored", 0, unranked},
}
