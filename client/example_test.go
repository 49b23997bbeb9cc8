package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/client"
	"github.com/tidemark-db/tidemark/internal/testing/fakecluster"
)

// startExampleCluster stands in for "tidemark demo". Its leaseholder is in us-east.
func startExampleCluster() *fakecluster.Cluster {
	cluster := fakecluster.Start(fakecluster.Config{Regions: fakecluster.ThreeRegions, SplitKeys: []string{"shipment/2"}})
	cluster.Load("shipment/1", "delivered")
	cluster.Load("shipment/2", "in transit")
	cluster.Load("shipment/3", "booked")
	return cluster
}

// dialExampleCluster returns a client in eu-west.
func dialExampleCluster() (db *client.Client, stop func()) {
	cluster := startExampleCluster()
	db, err := client.Dial(context.Background(), client.Config{Addresses: []string{cluster.GetNode(3).GetAddress()}})
	if err != nil {
		log.Panic(err)
	}
	return db, func() {
		db.Close()
		cluster.Close()
	}
}

func Example() {
	cluster := startExampleCluster()
	defer cluster.Close()
	ctx := context.Background()

	db, err := client.Dial(ctx, client.Config{Addresses: []string{cluster.GetNode(1).GetAddress()}, Region: "eu-west"})
	if err != nil {
		log.Panic(err)
	}
	defer db.Close()

	for _, options := range []client.ReadOptions{{Staleness: 3 * time.Second}, {}} {
		result, err := db.Get(ctx, []byte("shipment/1"), options)
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s, from the %s in %s\n", result.Value, result.ServedBy.Role, result.ServedBy.Region)
	}
	// Output:
	// delivered, from the follower in eu-west
	// delivered, from the leaseholder in us-east
}

func ExampleClient_Scan() {
	db, stop := dialExampleCluster()
	defer stop()

	request := client.ScanRequest{Prefix: []byte("shipment/")}
	for item, err := range db.Scan(context.Background(), request, client.ReadOptions{MaxStaleness: 10 * time.Second}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s: %s\n", item.Key, item.Value)
	}
	// Output:
	// shipment/1: delivered
	// shipment/2: in transit
	// shipment/3: booked
}

// A conditional write succeeds only if nobody has written the key since it was read.
func ExampleClient_Put() {
	db, stop := dialExampleCluster()
	defer stop()
	ctx, key := context.Background(), []byte("shipment/2")

	current, err := db.Get(ctx, key, client.ReadOptions{})
	if err != nil {
		log.Panic(err)
	}
	for _, status := range []string{"delivered", "lost"} {
		_, err := db.Put(ctx, key, []byte(status), client.WriteOptions{IfTimestamp: &current.Timestamp})
		switch {
		case errors.Is(err, client.ErrConditionFailed):
			fmt.Println(status, "is refused: the shipment has changed")
		case err != nil:
			log.Panic(err)
		default:
			fmt.Println(status, "is committed")
		}
	}
	// Output:
	// delivered is committed
	// lost is refused: the shipment has changed
}

func ExampleSession() {
	db, stop := dialExampleCluster()
	defer stop()
	ctx, key := context.Background(), []byte("shipment/3")

	session := db.NewSession()
	if _, err := session.Put(ctx, key, []byte("picked up"), client.WriteOptions{}); err != nil {
		log.Panic(err)
	}
	result, err := session.Get(ctx, key, client.ReadOptions{MaxStaleness: 10 * time.Second})
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s\n", result.Value)
	// Output: picked up
}

func ExampleClient_GetAsync() {
	db, stop := dialExampleCluster()
	defer stop()

	keys := []string{"shipment/1", "shipment/2", "shipment/9"}
	isFound := make([]bool, len(keys))
	var pending sync.WaitGroup
	for i, key := range keys {
		pending.Add(1)
		db.GetAsync([]byte(key), client.ReadOptions{Staleness: 3 * time.Second}, func(result client.GetResult, err error) {
			isFound[i] = err == nil && result.IsFound
			pending.Done()
		})
	}
	pending.Wait()
	fmt.Println(isFound)
	// Output: [true true false]
}
