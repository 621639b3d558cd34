package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/upgrade"
)

func init() { register(groupRun, backupCommand, restoreCommand, keysCommand) }

// dirFlag gives a command the validator's directory.
func dirFlag(cmd *cobra.Command, dir *string) *cobra.Command {
	cmd.Flags().StringVar(dir, "dir", "", "the validator's directory")
	require(cmd, "dir")
	return cmd
}

func backupCommand() *cobra.Command {
	var dir string
	var noData, unencrypted bool
	cmd := dirFlag(&cobra.Command{
		Use:   "backup FOLDER|FILE --dir DIR",
		Short: "Save a validator's keys, settings and data, whether or not it is running",
		Long: `Backup saves all of a validator's directory in a folder or as one file. A node that is running goes on.

If you name a FOLDER that exists, the backup in it is brought up to date: history that it already
holds is not checked or copied again. Any other name gets one FILE, with everything.

A backup holds the validator's keys, so it is encrypted with the passphrase in the file that
$` + home.PassphraseVariable + ` names. The earlier one is replaced only once the new one is whole: the
data is checked first, and the backup fails if that is damaged, or could not run by itself.
Only this validator's own backup is ever replaced, and never one with data by one without.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, isFolder := home.FileOf(args[0])
			if isFolder && noData {
				return misused(cmd, errors.New("--no-data would drop the folder's history; name a file"))
			}
			if isWithin(filepath.Dir(file), dir) {
				return misused(cmd, fmt.Errorf("save the backup outside %s; it would be lost with that, and each later backup would hold it", dir))
			}
			err := backup{dir: dir, file: file, isFolder: isFolder, withData: !noData, encrypted: !unencrypted}.save(cmd.Context())
			if errors.Is(err, home.ErrNoPassphrase) {
				return misused(cmd, fmt.Errorf("a backup holds keys: %w, or give --unencrypted", err))
			} else if err != nil {
				return err
			}
			p := printerOf(cmd)
			return p.print(map[string]any{"file": args[0], "encrypted": !unencrypted}, func() {
				fmt.Fprintf(p.out, "Saved %s. Keep it on another machine, and destroy backups from before the last change that gave out new shares.\n", args[0])
			})
		},
	}, &dir)
	jsonFlag(cmd)
	// --no-data makes a small backup, which will do while peers have the data. It is off since all may lose
	// theirs. Not measured; see journal/an-operator-from-the-guide.md.
	cmd.Flags().BoolVar(&noData, "no-data", false, "leave out the log and the results, which peers can give back")
	// --unencrypted needs no passphrase. It is off since the file holds your keys: give it only if something
	// else encrypts them. Not measured, and in no journal entry.
	cmd.Flags().BoolVar(&unencrypted, "unencrypted", false, "write a plain .tar.zst, if you protect it some other way")
	return cmd
}

// isWithin reports whether a folder is dir or lies under it, by whatever names.
func isWithin(folder, dir string) bool {
	top, err := os.Stat(dir)
	var below os.FileInfo
	for ; err == nil; folder += "/.." {
		info, err := os.Stat(folder)
		if err != nil || os.SameFile(info, below) {
			break
		} else if os.SameFile(info, top) {
			return true
		}
		below = info
	}
	return false
}

const restoredOldData = "The data is that of an earlier release. If the network has been upgraded since, first run tallyhall upgrade FOLDER, " +
	"with a FOLDER that has a validator's upgrade.json. If not, start the node with that release. See docs/UPGRADING.md."

func restoreCommand() *cobra.Command {
	var dir string
	cmd := dirFlag(&cobra.Command{
		Use:   "restore FOLDER|FILE --dir DIR",
		Short: "Put a backup into a new directory, or its data into one that has lost that",
		Long: `Restore puts a backup into DIR. If DIR still has its keys, only the data is restored,
and any shares, settings, genesis or vault that it has lost. It replaces no file, but the node will no longer rely on
a file "signed" that is there. Make sure that the old node is off before you start this one.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p := printerOf(cmd)
			lost, hasData, err := home.RestoreLost(args[0], dir)
			if err != nil {
				return err
			} else if hasData {
				return p.print(map[string]any{"dir": dir, "only_data": false, "only_files": lost}, func() {
					fmt.Fprintf(p.out, "Restored %s, and kept the keys and the data that were there.\n", strings.Join(lost, " and "))
				})
			}
			onlyData, err := home.RestoreFrom(args[0], dir)
			if err != nil {
				return err
			}
			restored := "Restored. If validators have changed since the backup, run tallyhall change join in the folder of each change, oldest first."
			if onlyData {
				restored = "Restored the data, and kept the keys and settings that were there. If the shares were lost too, it has the backup's: run tallyhall change join in the folder of each later change, oldest first."
			}
			needsUpgrade := upgrade.Needed(&home.Home{Dir: dir}) == nil
			if needsUpgrade {
				restored += "\n" + restoredOldData
			}
			return p.print(map[string]any{"dir": dir, "only_data": onlyData, "needs_upgrade": needsUpgrade}, func() {
				fmt.Fprintf(p.out, "%s\nThe node catches up before it votes or answers:\n  tallyhall node --dir %s\n", restored, dir)
			})
		},
	}, &dir)
	jsonFlag(cmd)
	return cmd
}

func keysCommand() *cobra.Command {
	cmd := parent("keys", "Encrypt a validator's keys on its disk, or decrypt them",
		rewriteKeysCommand("encrypt", "Encrypt the keys and shares; the node and your commands then need the passphrase", home.Encrypt),
		rewriteKeysCommand("decrypt", "Keep the keys and shares in plain files again", home.Decrypt))
	cmd.Long = cmd.Short + ".\n\nThe passphrase is in the file that $" + home.PassphraseVariable + " names. To change it, decrypt with\nthe old one and encrypt with the new. The node must be stopped."
	return cmd
}

func rewriteKeysCommand(verb, short string, rewrite func(dir string) error) *cobra.Command {
	var dir string
	cmd := dirFlag(&cobra.Command{
		Use: verb + " --dir DIR", Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := home.LoadSettings(dir)
			if err != nil {
				return err
			}
			lock, err := h.LockToChange()
			if err != nil {
				return err
			}
			defer lock.Close()
			if err := home.CheckSecrets(dir); err != nil { // A share that is away would stay as it is.
				return err
			} else if err := rewrite(dir); err != nil {
				return err
			}
			p := printerOf(cmd)
			return p.print(map[string]any{"dir": dir, "encrypted": verb == "encrypt"}, func() { fmt.Fprintf(p.out, "The keys in %s are %sed.\n", dir, verb) })
		},
	}, &dir)
	jsonFlag(cmd)
	return cmd
}
