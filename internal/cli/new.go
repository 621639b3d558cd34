package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
)

const schemaFile = "template.schema.json"

func contractNewCommand() *cobra.Command {
	var from, dir string
	cmd := &cobra.Command{
		Use:   "new NAME",
		Short: "Start a template from an example, with cases and pages to try it on",
		Long: `New writes NAME.yaml, cases/NAME.yaml, the pages that the cases read, and a JSON
Schema that gives editors help and checks as you type. It replaces no file.`,
		Example: "  tallyhall contract new cup_final --from match_market",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := args[0]
			if !slices.Contains(examples.All, from) {
				return misused(cmd, fmt.Errorf("--from must be one of %s", strings.Join(examples.All, ", ")))
			}
			own, shared, err := scaffold(name, from)
			if err != nil {
				return misused(cmd, err)
			}
			for file := range own {
				if _, err := os.Lstat(filepath.Join(dir, file)); err == nil {
					return fmt.Errorf("%s exists already; choose another name", filepath.Join(dir, file))
				}
			}
			if err := errors.Join(writeMissing(dir, own), writeMissing(dir, shared)); err != nil {
				return err
			}
			out, file := cmd.OutOrStdout(), filepath.Join(dir, name+".yaml")
			return printerOf(cmd).print(map[string]string{"template": file}, func() {
				explain.Printf(out, "wrote %s, its cases in %s, and their pages in %s", file, filepath.Join(dir, casesDir), filepath.Join(dir, pagesDir))
				explain.Printf(out, "next: tallyhall contract try %s", file)
			})
		},
	}
	cmd.Flags().StringVar(&from, "from", "port_closure", "the example to start from: "+strings.Join(examples.All, ", "))
	cmd.Flags().StringVar(&dir, "in", ".", "the directory to write in")
	jsonFlag(cmd)
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("from", cobra.FixedCompletions(examples.All, cobra.ShellCompDirectiveNoFileComp)))
	return cmd
}

// scaffold returns a new template's own files, and those that others in its directory may have brought already.
func scaffold(name, from string) (own, shared map[string][]byte, err error) {
	source := bytes.Replace(examples.Source(from), []byte("\nname: "+from+"\n"), fmt.Appendf(nil, "\nname: %s\nversion: 1\n", name), 1)
	if t, err := contract.Parse(source); err != nil || t.Name != name {
		return nil, nil, fmt.Errorf("%q cannot be a name; use up to 64 letters, digits, - and _", name)
	}
	own = map[string][]byte{
		name + ".yaml":                    append([]byte("# yaml-language-server: $schema="+schemaFile+"\n"), source...),
		path.Join(casesDir, name+".yaml"): examples.Cases(from),
	}
	shared = map[string][]byte{schemaFile: []byte(contract.Schema)}
	err = fs.WalkDir(examples.Pages, ".", func(page string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && examples.Reads(from, page) {
			shared[path.Join(pagesDir, page)], err = fs.ReadFile(examples.Pages, page)
		}
		return err
	})
	return own, shared, err
}

func writeMissing(dir string, files map[string][]byte) error {
	for name, content := range files {
		file := filepath.Join(dir, name)
		if _, err := os.Lstat(file); err == nil {
			continue
		}
		if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(file, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

func contractSchemaCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "schema",
		Short:   "Print the JSON Schema of templates, for editors",
		Example: "  tallyhall contract schema > " + schemaFile,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprint(cmd.OutOrStdout(), contract.Schema)
			return err
		},
	}
}
