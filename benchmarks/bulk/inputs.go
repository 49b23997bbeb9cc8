package main

import (
	"bufio"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strconv"
	"time"
)

const keyPrefix = "bulk/"

// input generates rows in key order.
type input struct {
	isCSV       bool
	generateRow func(random *rand.ChaCha8, index int) (key, value string)
}

var inputs = map[string]input{
	// random has the size of the sample's rows, and no compression shrinks it in a table.
	"random": {false, func(random *rand.ChaCha8, index int) (string, string) {
		return fmt.Sprintf("%014d", index), generateText(random, 256)
	}},
	"events": {true, generateEvent},
	"large": {false, func(random *rand.ChaCha8, index int) (string, string) {
		return fmt.Sprintf("label/%09d", index), generateText(random, 1000<<(random.Uint64()%6))
	}},
	"small": {true, func(random *rand.ChaCha8, index int) (string, string) {
		return fmt.Sprintf("%014d", index), generateText(random, 32)
	}},
}

func generateText(random *rand.ChaCha8, sizeBytes int) string {
	content := make([]byte, sizeBytes*3/4)
	_, _ = random.Read(content) // It never fails.
	return base64.RawURLEncoding.EncodeToString(content)
}

// generateEvent returns a JSON document of about 150 to 900 bytes.
func generateEvent(random *rand.ChaCha8, index int) (key, value string) {
	cities := []string{"Atlanta", "Denver", "Hamburg", "Lyon", "Memphis", "Reno", "Rotterdam", "Zürich"}
	statuses := []string{"picked up", "in transit", "held at customs", "out for delivery"}
	value = fmt.Sprintf(`{"reference":%q,"grams":%d,"scans":[`, generateText(random, 16), random.Uint64()%30_000)
	for range 1 + random.Uint64()%10 {
		bits := random.Uint64()
		value += fmt.Sprintf(`{"at":%q,"city":%q,"status":%q},`,
			time.Unix(1_790_000_000+int64(bits>>41), 0).UTC().Format(time.RFC3339), cities[bits%8], statuses[bits>>3%4])
	}
	return fmt.Sprintf("customer/%06d/%03d-%08x", index/1000, index%1000, uint32(random.Uint64())), value[:len(value)-1] + "]}"
}

// digest identifies a sequence of rows.
type digest struct {
	rowCount, sizeBytes int
	checksum            uint32
}

func (d *digest) addRow(key, value []byte) {
	d.rowCount, d.sizeBytes = d.rowCount+1, d.sizeBytes+len(key)+len(value)
	d.checksum = crc32.Update(crc32.Update(d.checksum, crc32.IEEETable, key), crc32.IEEETable, value)
}

// writeFile stores new rows whose keys and values have sizeBytes.
func (i input) writeFile(path string, sizeBytes int) (rows digest, _ error) {
	file, err := os.Create(path)
	if err != nil {
		return rows, err
	}
	var seed [32]byte
	strconv.AppendUint(seed[:0], rand.Uint64(), 10)
	output, random := bufio.NewWriterSize(file, 1<<20), rand.NewChaCha8(seed)
	// Flush returns the first error of output.
	writeRow := func(key, value string) { _, _ = fmt.Fprintf(output, `{"key":"%s","value":"%s"}`+"\n", key, value) }
	if table := csv.NewWriter(output); i.isCSV {
		writeRow = func(key, value string) { _ = table.Write([]string{key, value}) }
		writeRow("key", "value")
	}
	for rows.sizeBytes < sizeBytes {
		key, value := i.generateRow(random, rows.rowCount)
		writeRow(keyPrefix+key, value)
		rows.addRow([]byte(keyPrefix+key), []byte(value))
	}
	return rows, errors.Join(output.Flush(), file.Sync(), file.Close())
}
