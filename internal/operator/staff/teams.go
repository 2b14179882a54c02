package staff

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"tideline.example/driftwood/internal/protocol/team"
)

// teamColumns are the headings that are looked for.
var teamColumns = []string{"team", "teams", "team name"}

// mostTeamsOfOne is how many teams one founder can have a person in.
const mostTeamsOfOne = 64

// Team returns the people who have a team's name in the column with a heading. With no heading that is the column
// "team", and a list that lacks it gives everyone. A field may name several teams, with semicolons, commas or line breaks between them.
func (l *List) Team(name, heading string) (members []team.Member, err error) {
	name = plainTeam(name)
	columns, err := l.teamColumns(heading)
	if err == nil && columns == nil {
		err = l.checkIsOneTeam(name)
	} else if err == nil {
		err = l.checkNotMerged(columns)
	}
	if err != nil {
		return nil, err
	}
	seen := make(map[string]bool)
	for _, p := range l.People {
		for _, other := range teamsOf(p, columns...) {
			seen[plainTeam(other)] = true
		}
		if columns != nil && !slices.ContainsFunc(columns, func(column int) bool { return inTeam(p, column, name) }) {
			continue
		}
		member, err := l.member(p)
		if err != nil {
			return nil, err
		}
		members = append(members, member)
	}
	if members == nil {
		const mostShown = 20
		others := slices.Sorted(maps.Keys(seen))
		return nil, fmt.Errorf("no row has %q in the column %q, which has %q", name, l.Header[columns[0]], others[:min(len(others), mostShown)])
	}
	return members, nil
}

// Teams is Team for every name in the column. It returns, by name, the update that sets each team. Someone whose field is
// blank is in none.
func (l *List) Teams(heading string) (map[string]team.Update, error) {
	columns, err := l.teamColumns(heading)
	if err != nil {
		return nil, err
	}
	if columns == nil {
		return nil, fmt.Errorf(`no column is headed "team": give the heading of one of %q with --team-column`, l.Header)
	}
	problems := []error{l.checkNotMerged(columns)}
	teams, spellings := make(map[string]team.Update), make(map[string]string)
	for _, p := range l.People {
		member, err := l.member(p)
		var names []string
		for _, typed := range teamsOf(p, columns...) {
			// The least spelling stands for them all, so that the order of the rows cannot change a team's id.
			name, spelling := plainTeam(typed), strings.TrimRight(team.Name(typed), fullStops)
			if spellings[name] == "" || spelling < spellings[name] {
				spellings[name] = spelling
			}
			if !slices.Contains(names, name) {
				names, err = append(names, name), errors.Join(err, team.CheckName(spelling))
				teams[name] = team.Update{Add: append(teams[name].Add, member), Replace: true}
			}
		}
		if len(names) > mostTeamsOfOne {
			err = fmt.Errorf("%s is in %d teams, and may be in %d", p.Name, len(names), mostTeamsOfOne)
		}
		if err != nil && names != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", p.line, err))
		}
	}
	updates := make(map[string]team.Update)
	for _, name := range slices.Sorted(maps.Keys(teams)) {
		updates[spellings[name]] = teams[name]
		if size := len(teams[name].Add); size > team.MaxMembers {
			problems = append(problems, fmt.Errorf("%q has %d members, and a team may have %d: split it", spellings[name], size, team.MaxMembers))
		}
	}
	if len(teams) == 0 {
		problems = append(problems, fmt.Errorf("the column %q names no team", l.Header[columns[0]]))
	}
	return updates, errors.Join(problems...)
}

// Deserted returns the teams that only leavers' rows name, and that Teams therefore leaves as they are.
func (l *List) Deserted(heading string) []string {
	columns, _ := l.teamColumns(heading) // Teams has the error
	named := func(people []Person) map[string]bool {
		teams := make(map[string]bool)
		for _, p := range people {
			for _, typed := range teamsOf(p, columns...) {
				teams[plainTeam(typed)] = true
			}
		}
		return teams
	}
	staffed := named(l.People)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(named(l.Left))), func(name string) bool { return staffed[name] })
}

// teamColumns also takes "Team(s)", or "Region 1" and "Region 2". It is nil only if no heading was asked for.
func (l *List) teamColumns(heading string) (columns []int, err error) {
	wanted := teamColumns
	if heading != "" {
		wanted = []string{strings.ReplaceAll(fold(heading), "-", " ")}
	}
	for column, header := range l.Header {
		if header != "" && (slices.Contains(wanted, strings.Join(words(header), " ")) || (heading != "" && headed(heading)(header))) {
			columns = append(columns, column)
		}
	}
	if columns == nil && heading != "" {
		return nil, fmt.Errorf("no column is headed %q: the headings are %q", heading, l.Header)
	}
	for _, p := range l.People {
		for _, column := range columns {
			if err := checkValue(p.Fields[column]); err != nil {
				return nil, fmt.Errorf("line %d: %w", p.line, err)
			}
		}
	}
	return columns, nil
}

func words(heading string) []string {
	return strings.FieldsFunc(strings.ReplaceAll(fold(heading), "(s)", ""), func(r rune) bool { return !unicode.IsLetter(r) })
}

// checkIsOneTeam refuses a list that only may be all one team, or everybody would get the team's posts.
func (l *List) checkIsOneTeam(name string) error {
	for column, header := range l.Header {
		in := func(p Person) bool { return inTeam(p, column, name) }
		divides := slices.ContainsFunc(l.People, in) && slices.ContainsFunc(l.People, func(p Person) bool { return !in(p) })
		if divides || slices.Contains(words(header), "team") || slices.Contains(words(header), "teams") {
			return fmt.Errorf(`the column %q may say who is in the team: if so, head it "team" or give --team-column %[1]q, and if not, delete it`, header)
		}
	}
	return nil
}

// teamsOf lists the names in some of a person's fields, as they are typed. A dash or N/A stands for none.
func teamsOf(p Person, columns ...int) (names []string) {
	for _, column := range columns {
		names = append(names, strings.FieldsFunc(p.Fields[column], func(r rune) bool { return strings.ContainsRune(";,|،؛、，；\n", r) })...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return isBlank(name) || isBlank(plainTeam(name)) })
}

func inTeam(p Person, column int, name string) bool {
	return slices.ContainsFunc(append(teamsOf(p, column), p.Fields[column]), func(typed string) bool { return plainTeam(typed) == name })
}

const fullStops = ". 。"

// plainTeam overlooks wide letters and a full stop, which keyboards bring unasked.
func plainTeam(typed string) string {
	return strings.TrimRight(team.Name(norm.NFKC.String(typed)), fullStops)
}

// FirstTeams returns the first team that each person's row names, or "" if it names none. It is nil for a list without such a column.
func (l *List) FirstTeams(heading string) (map[string]string, error) {
	columns, err := l.teamColumns(heading)
	if columns == nil {
		return nil, err
	}
	teams := make(map[string]string)
	for _, p := range l.People {
		teams[p.Name] = ""
		if names := teamsOf(p, columns...); len(names) > 0 {
			teams[p.Name] = plainTeam(names[0])
		}
	}
	return teams, l.checkNotMerged(columns)
}
