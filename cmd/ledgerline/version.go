package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"ledgerline/internal/base/build"
	"ledgerline/internal/base/wire"
)

func versionCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Show this binary's version, and the format versions that it supports",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			info, formats := build.Read(), wire.Supported()
			if asJSON {
				return printJSON(command.OutOrStdout(), map[string]any{
					"version": info.Version, "go": info.Go, "oldest_format": formats.Oldest, "newest_format": formats.Newest,
				})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "ledgerline %s, built with %s\nIt supports the format versions %d to %d.\n", info.Version, info.Go, formats.Oldest, formats.Newest)
			return err
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}
