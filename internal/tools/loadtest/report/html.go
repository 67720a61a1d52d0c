package report

import (
	"bytes"
	"embed"
	"html/template"
)

//go:embed report.html.tmpl plot.svg.tmpl
var templateFiles embed.FS

// FormatHTML returns the report as one page without scripts or external resources. Each of its svg
// elements is also a valid SVG file.
func (r *Report) FormatHTML() ([]byte, error) {
	functions := template.FuncMap{"formatAction": formatAction, "formatOutcome": formatOutcome}
	page, err := template.New("report.html.tmpl").Funcs(functions).ParseFS(templateFiles, "*.tmpl")
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, struct {
		*Report
		DeliveryPlot, RestorePlot *plot
	}{r, r.plotDeliveries(), r.plotRestoreTimes()})
	return output.Bytes(), err
}
