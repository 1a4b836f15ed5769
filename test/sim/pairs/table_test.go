package pairs

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const tablePath = "../../../docs/operating/fault-pairs.md"

// tablePattern matches the table of outcomes. A row is the first fault, a column the second, and a cell has one symbol for
// each of gaps, or one for all.
var tablePattern = regexp.MustCompile(`(?m)^\| First .*\n(?:\|.*\n)*`)

var outcomesBySymbol = map[string]outcome{
	"✓": outcomeNoFailure, "✗": outcomeStuck, "R": "dr recover", "C": "dr recover-controllers",
}

func readTable(t *testing.T) map[pair]outcome {
	page, err := os.ReadFile(tablePath)
	require.NoError(t, err)
	outcomes := map[pair]outcome{}
	rows := strings.Split(strings.TrimSpace(tablePattern.FindString(string(page))), "\n")
	header := strings.Split(strings.Trim(rows[0], "| "), " | ")
	for _, row := range rows[2:] {
		cells := strings.Split(strings.Trim(row, "| "), " | ")
		for column := 1; column < len(cells); column++ {
			symbols := strings.Fields(cells[column])
			for index, gap := range gaps {
				symbol := symbols[index%len(symbols)]
				require.Contains(t, outcomesBySymbol, symbol)
				outcomes[pair{cells[0], header[column], gap}] = outcomesBySymbol[symbol]
			}
		}
	}
	return outcomes
}

func writeTable(t *testing.T, outcomes map[pair]outcome) {
	symbolsByOutcome := map[outcome]string{}
	for symbol, result := range outcomesBySymbol {
		symbolsByOutcome[result] = symbol
	}
	header, rows := "| First \\ second |", ""
	for _, first := range faults {
		header += " " + first.name + " |"
		rows += "| " + first.name + " |"
		for _, second := range faults {
			var symbols []string
			for _, gap := range gaps {
				symbols = append(symbols, symbolsByOutcome[outcomes[pair{first.name, second.name, gap}]])
			}
			require.NotContains(t, symbols, "", "first=%s second=%s", first.name, second.name)
			if len(slices.Compact(slices.Clone(symbols))) == 1 {
				symbols = symbols[:1]
			}
			rows += " " + strings.Join(symbols, " ") + " |"
		}
		rows += "\n"
	}
	page, err := os.ReadFile(tablePath)
	require.NoError(t, err)
	table := fmt.Sprintf("%s\n|%s\n%s", header, strings.Repeat("---|", 1+len(faults)), rows)
	require.NoError(t, os.WriteFile(tablePath, tablePattern.ReplaceAllLiteral(page, []byte(table)), 0o644))
}
