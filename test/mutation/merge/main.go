// Command merge combines mutations into one build overlay, so that their tests share one compilation. The overlay has a
// copy of each mutated function, which runs instead of the original if TWINKV_MUTATION names its mutation.
//
// Usage: merge INPUT_DIRECTORY OUTPUT_DIRECTORY, in the module's root. INPUT_DIRECTORY/NAME/PATH is the file PATH with
// the mutation NAME. The command writes OUTPUT_DIRECTORY/overlay.json, and prints the names that it covers. It omits a
// mutation that changes anything but the bodies of functions, or a function that cannot forward its arguments.
package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"strings"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatalf("arguments=%q, expected INPUT_DIRECTORY OUTPUT_DIRECTORY", os.Args[1:])
	}
	names, err := mergeDirectory(os.Args[1], os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(strings.Join(names, "\n"))
}

func mergeDirectory(inputDirectory, outputDirectory string) (mergedNames []string, err error) {
	entries, err := os.ReadDir(inputDirectory)
	if err != nil {
		return nil, err
	}
	variantsByPath := map[string][]variant{}
	for _, entry := range entries {
		variants, err := loadVariants(entry.Name(), filepath.Join(inputDirectory, entry.Name()))
		if err != nil {
			return nil, err
		}
		for _, current := range variants {
			variantsByPath[current.file.path] = append(variantsByPath[current.file.path], current)
		}
		if len(variants) > 0 {
			mergedNames = append(mergedNames, entry.Name())
		}
	}
	sources := map[string]string{}
	for path, variants := range variantsByPath {
		sources[path] = variants[0].file.insertVariants(variants)
		sources[filepath.Join(filepath.Dir(path), "active_mutation.go")] = fmt.Sprintf(selectorFormat, variants[0].file.syntax.Name)
	}
	return mergedNames, writeOverlay(outputDirectory, sources)
}

// loadVariants returns nothing unless every file in directory can be merged.
func loadVariants(mutationName, directory string) (variants []variant, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, err := parseFile(path)
		if err != nil {
			return err
		}
		mutated, err := parseFile(filepath.Join(directory, path))
		if err != nil {
			return err
		}
		added := original.findVariants(mutationName, mutated)
		if len(added) == 0 {
			variants = nil
			return fs.SkipAll
		}
		variants = append(variants, added...)
		return nil
	})
	return variants, err
}

// writeOverlay takes the content of each path. The overlay has absolute paths, because tests run go in other directories.
func writeOverlay(outputDirectory string, sources map[string]string) error {
	replacements := map[string]string{}
	for path, source := range sources {
		absolutePath, err := filepath.Abs(path)
		if err != nil {
			return err
		}
		copyPath := filepath.Join(outputDirectory, fmt.Sprint(len(replacements), ".go"))
		if err := os.WriteFile(copyPath, []byte(source), 0o600); err != nil {
			return err
		}
		replacements[absolutePath] = copyPath
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(outputDirectory, "overlay.json"), encoded, 0o600)
}
